# replication-2: The remedy for a missing data directory erased the restored log

Status: fixed

Found by: a model tester.

Symptom: Replicas that had started without their directories truncated the restored logs to index 0.

Cause: The start without a directory reset the marker's cursor, and the next start applied it to another directory's
log.

Fix: That of [replication-9](replication-9.md). It was incomplete: see [replicas-3](replicas-3.md) and
[replicas-4](replicas-4.md).

Test: `MarkerTest.DirectoriesThatAreRestoredAfterAStartWithoutThemKeepEveryCommit` failed without the fix.

Cost: None beyond replication-9.
