# records-11: `cluster restore` accepted a truncated or incomplete backup

Status: fixed.

Found by: a model tester.

Symptom: A restore exited with 0, and had half of the trades, an undone withdrawal and a live killed account.

Cause: A backup stored neither its end nor its files, and the restore verified nothing.

Fix: A backup has a manifest with its last sequence and each file's hash, which the restore checks. A first line in its
config shows that the manifest must exist. The restore also reads the whole trade journal and audit record.

Test: `test_restore_refuses_a_backup_with_any_missing_or_truncated_file` and
`test_backup_without_a_manifest_restores_unless_its_journal_has_a_hole` in tests/cluster/test_backup_completeness.py.
Without the fix the restores succeed.

Cost: Backup format 2; one more read of each file. A backup's config cannot be edited. A backup of 22a83c2 restores, but
has no record of its end, so a truncation of both its log and its journal stays undetected.
