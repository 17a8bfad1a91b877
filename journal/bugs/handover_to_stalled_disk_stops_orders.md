# handover_to_stalled_disk_stops_orders: If the backups' disks stalled just after the leader's, a handover stopped orders for a whole sync

Status: fixed. A stall that begins during the election itself is [K36](K36.md), an inherent limit.

Found by: a model tester.

Symptom: With syncs of 6 s that began at the leader, it handed over for its disk. The next leader started 6 s later, and
an order got `expired`. If the disks stall together, every order is accepted.

Cause: A leader hands over once its disk has lagged for a second. It judged the backups' disks by their reported sync times, which show a stall only
after the next sync has begun and lasted for twice `leader_timeout`: up to 150 ms late on polling nodes.

Fix: The leader first has both backups sync a new entry, at once, and hands over on their acks. The evidence is then one round trip old.
Waiting 10 s instead would only have moved the window.

Test: `SlowDiskTest.CommitsContinueIfTheBackupsDisksStallJustAfterTheLeaders`, and `BackupStallTest`, which moves the backups' stall across the handover.

Cost: The handover comes one sync later, and in an idle group only with the next entry.
