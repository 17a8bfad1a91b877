# operator-3: a restore on a host without an admin node dropped the audit record

Status: fixed.

Found by: a model tester.

Symptom: The command exited with 0, and `audit list` was empty.

Cause: The record was copied only to local admin nodes, even if there was none.

Fix: The restore refuses such a host and names those with both roles. If the layout has none, it says where to copy the
files.

Test: `test_restore_refuses_a_host_that_cannot_keep_the_audit_record` in tests/cluster/test_backup_completeness.py.
Without the fix the restore succeeds.

Cost: None.
