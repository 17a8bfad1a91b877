# commands-5: a backup took empty mount points for the admin nodes' record

Status: fixed

Found by: a model tester.

Symptom: With the admin disks unmounted, `backup` exited with 0, without a warning or an audit file.

Cause: Any existing local directory counted as read.

Fix: A directory without files counts as unread, so the other nodes must have the record of every applied action.

Test: `test_backup_does_not_take_an_empty_directory_for_the_audit_record` in tests/cluster/test_recovery_inputs.py,
which fails without the fix.

Cost: None.
