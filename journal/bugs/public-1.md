# public-1: a restore into another directory emptied the original cluster

Status: fixed.

Found by: a model tester.

Symptom: With absolute data directories, a test restore renamed the original's, which then started healthy at sequence
0. On other hosts, a real restore left the old directories in place, so no group started (tools-12).

Cause: The restore archived whatever the copied config named.

Fix: It refuses a data directory that has files, and an existing genesis or secrets file. The runbook has them moved
aside on every host.

Test: `test_restore_elsewhere_leaves_absolute_data_directories_alone` in tests/cluster/test_backup_completeness.py.
Without the fix the restore succeeds.

Cost: Before a real restore, the operator moves data directories outside the cluster directory aside.

The tester's script for tools-12 follows the old runbook, so it now stops at the refusal. The test above follows the new one.
