# A full order record grows past its quarter of the disk, and shows `on` while it drops files

Status: fixed

Found by: a model tester.

Symptom: With the archive on the data disk, the whole record moves to its overflow directory and keeps growing in fragments: 46% of a 24 MiB disk,
with five gaps. Its size shows as 0, so the alert clears just before the loss. With the archive on another disk, a data disk that fills at once makes
the replica delete files for which the archive has room.

Cause: Three members and two gauges each held a part of the limit. The size omitted the overflow, and the spill ignored which disk it freed. The
deletion on a full disk ignored the spill.

Fix: `RecordBudget` makes each decision. The size includes an overflow on the data disk, and such a spill serves only the quota. On a full disk, files
move to an archive on another disk, and are deleted only if that fails.

Test: `tests/cluster/test_record_space.py`.

Cost: `record_bytes` and `record_limit_bytes` both include an overflow on the data disk, so the limit can exceed `quota_bytes`. A full disk is freed at
the speed of the archive's disk.
