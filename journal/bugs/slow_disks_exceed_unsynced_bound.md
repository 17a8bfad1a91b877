# slow_disks_exceed_unsynced_bound: With slow disks, over 15 s and 48 MiB of acked orders were on no disk

Status: fixed

Found by: a model tester.

Symptom: At 0.5 MB/s, all three replicas had 22 s and 70 MiB unsynced.

Cause: The ring stopped growing after 15 s of writes, but each freed slot took new orders, whatever the age of the
backlog.

Fix: The leader refuses orders while the unsynced log, its own or the group's, has four slots and is 14 s old.

Test: `SlowDiskTest.UnsyncedOrdersStayWithinTheirBoundAndControlsPassThem`. The reported case now has 23 MiB.

Cost: After a stall of over 14 s, orders resume once the entries of that age are synced, instead of at the first free
slot.
