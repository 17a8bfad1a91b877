# drop_copy_stalls_with_one_disk: One backup's stalled disk stopped the drop copy

Status: fixed

Found by: a model tester.

Symptom: Nothing arrived for the 30 s of the stall, and nothing was logged. `orders export --follow` had the same fault.

Cause: A follower left a replica only if it stopped serving, but a replica can read only what it has synced.

Fix: A replica's record status says when an applied entry has been unsynced for 0.5 s, and every reader prefers another
replica. Asking all replicas in each poll would let a paused one delay every report.

Test: `test_stalled_disk_of_any_backup_delays_no_report`.

Cost: The flag uses a padding byte, which 0.4.0 ignores.
