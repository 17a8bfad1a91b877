# grants-7: a leader with a hung disk stayed beside backups whose syncs took 70 to 90 ms

Status: fixed. The fix of [slow-disk-handover](slow-disk-handover.md) caused it.

Found by: a model tester.

Symptom: Orders stopped for 0.6 s instead of 0.08 s, although the backups were within the limit of 100 ms.

Cause: A backup's sync time included up to 40 ms for which a sync that is not urgent waits for its thread.

Fix: After a sync that took `leader_timeout` or longer, writes start at once.

Test: `SlowLeaderTest.QueueDelayDoesNotCountAsABackupsSyncTime`. The tester's script now stops for 0.07 and 0.11 s.

Cost: One system call for each write, on a slow disk only.
