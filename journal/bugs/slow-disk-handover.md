# slow-disk-handover: On a saturated shared disk, leaders handed over to backups that could not sync a view

Status: fixed

Found by: a model, in the logs of the runs for [peak-1](peak-1.md).

Symptom: At peak load, `handing over, because its disk is slower` was followed by several failed elections and about a
second without commits.

Cause: The leader compared its disk with the backups', but not theirs with the time that an election has.

Fix: Acks carry the backup's sync time, and a slow disk counts only while both are below twice `leader_timeout`. The
first limit was one timeout. A model tester showed that a leader with a hung disk then stayed beside backups with syncs
of 60 ms, which can elect, and stopped orders for 0.6 s instead of 0.08 s.

Test: `SlowLeaderTest.LeaderWithASlowDiskStaysWhileTheBackupsAreTooSlowToElect`; without the fix, commits stopped for
three rounds of 300 ms. `LeaderWithAHungDiskHandsOverToSlowBackupsThatCanElect` failed with the first limit.

Cost: An ack grows by 8 bytes. Beside backups above the limit, a leader with a hung disk stays until its ring has been
full for 500 ms.
