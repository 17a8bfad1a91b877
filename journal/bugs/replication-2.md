# replication-2: The remedy for a missing data directory erased the restored log

Status: fixed

Found by: a model tester.

Symptom: Replicas that had started without their directories truncated the restored logs to index 0.

Cause: The start without a directory reset the marker's cursor, and the next start applied it to another directory's
log.

Fix: That of [replication-9](replication-9.md). In `replicated` mode after a crash, the start without a directory still
discards the marker's unsynced entries. On two replicas that equals two lost disks, and the group stays `blocked`.

Test: `MarkerTest.DirectoriesThatAreRestoredAfterAStartWithoutThemKeepEveryCommit` failed without the fix.

Cost: None beyond replication-9.
