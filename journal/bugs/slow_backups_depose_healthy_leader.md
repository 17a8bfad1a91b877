# slow_backups_depose_healthy_leader: With both backups' rings full, the leader blamed its link and handed over

Status: fixed

Found by: a model tester.

Symptom: With syncs of 2 s at both backups, the view rose from 1 to about 20 in a minute, and an order waited for 10 to
18 s.

Cause: A backup with a full ring appends nothing, which looked like a slow link.

Fix: A link counts as slow only while a backup's disk is fast. The leader also stops orders before the backups' rings
are full.

Test: `SlowDiskTest.BackupsWithFullRingsBlockTheGroupAndAreNoSlowLink`.

Cost: A leader with a slow link stays while both backups' syncs take over twice `leader_timeout`.
