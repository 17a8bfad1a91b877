# upgrades-7: a corrupt audit line of an earlier release was listed as valid

Status: fixed

Found by: a model tester.

Symptom: After an upgrade, one bit changed in one node's copy of an old line. `audit list` showed a deposit of 9000 for
one of 1000, and `backup` failed without a remedy.

Cause: Lines of versions 1 and 2 have no checksum, so any that was valid JSON passed.

Fix: A node stores their checksums beside the audit file when it first has them. Lists, peers and backups then treat a
changed line as corrupt. Of two copies that differed before the upgrade, nothing shows the right one, so the backup's
error now has a remedy.

Test: `test_changed_line_without_a_checksum_is_replaced` in tests/cluster/test_audit_record.py, which fails without the
fix.

Cost: One read of those files at the first start, and a checksum of each such line on disk and in memory.
