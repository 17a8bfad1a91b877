# handover_to_stalled_disk_stops_orders: If the backups' disks stall just after the leader's, a handover stops orders for a whole sync

Status: open

Found by: a model tester.

Symptom: With syncs of 6 s that began at the leader, it handed over for its disk. The next leader started 6 s later, and
an order got `expired`. If the disks stall together, every order is accepted.

Cause: A leader hands over once its disk has lagged for a second. A backup's stall shows only after twice
`leader_timeout`, and the election [needs its sync](K36.md).

Fix: None yet. In `replicated` mode, no order waits for the leader's disk during the first 10 s, so the handover could
wait that long. The tests of slow leaders require an earlier one, so they must be replaced and reviewed with that
change.

Test: `SlowDiskTest.KnownBugCommitsContinueIfTheBackupsDisksStallJustAfterTheLeaders`, expected to fail.

Cost: None.
