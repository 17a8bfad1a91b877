# operator-8: after a restore, the replicas and the backup shared one copy of each journal file

Status: fixed.

Found by: a model tester.

Symptom: One bad block was in all three replicas and in the backup.

Cause: Each replica got a hard link to the same source file.

Fix: A replica links only files of its own previous directory, and copies all others.

Test: `test_restored_replicas_and_the_backup_share_no_file` in tests/cluster/test_backup_completeness.py. Without the
fix all four have one inode.

Cost: A restore copies the journal once for each local replica.
