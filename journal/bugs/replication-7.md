# replication-7: A slow disk at replica 0 caused elections without end

Status: fixed

Found by: a model tester.

Symptom: With `prefer_first_replica` and syncs of 1.5 s, the group changed view 8 to 10 times in 40 s.

Cause: Replica 0 was offered the role, could not sync its view in time, and had no backoff.

Fix: With that setting, a replica 0 whose last log sync took over `leader_timeout` reports that it cannot lead. A
candidate that times out before its view is synced starts the backoff.

Test: `HandoverTest.IdleReplicaWhoseSyncsOutlastAnElectionIsNotOfferedTheRole` failed with the backoff alone.

Cost: In an idle group, one slow sync can delay the return to replica 0 by a minute.
