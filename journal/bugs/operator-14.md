# operator-14: `cluster backup` failed if a data directory was the root of an ext4 file system

Status: fixed.

Found by: a model tester.

Symptom: "cannot get file size: Is a directory", for `lost+found`.

Cause: Every entry was taken for a file.

Fix: Only regular files are copied.

Test: `test_backup_ignores_subdirectories_of_a_data_directory` in tests/cluster/test_backup_completeness.py. Without the
fix the backup fails.

Cost: None.
