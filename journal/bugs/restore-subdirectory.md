# restore-subdirectory: `restore` failed if the secrets or the genesis were in a subdirectory

Status: fixed

Found by: a model tester.

Symptom: The backup succeeded, but its restore exited with 1.

Cause: The parents of `secrets_path` and `genesis_path` were not created.

Fix: They are.

Test: `test_restore_creates_the_directory_of_the_secrets_and_the_genesis` in tests/cluster/test_backup_completeness.py;
it fails without the fix.

Cost: None.
