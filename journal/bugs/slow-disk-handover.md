# slow-disk-handover: On a saturated shared disk, leaders handed over to backups that could not sync a view

Status: fixed

Found by: a model, in the logs of the runs for [peak-1](peak-1.md).

Symptom: At peak load, `handing over, because its disk is slower` was followed by several failed elections and about a
second without commits.

Cause: The leader compared its disk with the backups', but not theirs with the time that an election has.

Fix: Acks carry the backup's sync time, and a slow disk counts only while both are below `leader_timeout`. A leader
whose ring is full still resigns.

Test: `SlowLeaderTest.LeaderWithASlowDiskStaysWhileTheBackupsAreTooSlowToElect`; without the fix, commits stopped for
three rounds of 300 ms.

Cost: An ack grows by 8 bytes.
