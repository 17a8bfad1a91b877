# records-13: a corrupt audit file went into the backup

Status: fixed.

Found by: a model tester.

Symptom: After a restore, no admin node could list the record. A flipped bit that left valid JSON showed a deposit of
5000 as 1000.

Cause: Lines had no checksum, and the backup took the first copy of the greatest size without reading it.

Fix: Each line has a checksum, and an admin node repairs a corrupt one from a peer. Backup and restore take every line
from a copy that has it intact, and fail if none has. Older lines have no checksum, so two valid copies that differ also
fail.

Test: `test_backup_takes_each_audit_line_from_an_intact_copy` in tests/cluster/test_backup_completeness.py. Without the
fix the backup accepts two corrupt copies.

Cost: Audit format 3. A line that is corrupt on every admin node fails each backup, which names its file and offset.
