# tools-1: `add-gateway`, `add-admin` and `move` repointed other hosts' data directories

Status: fixed.

Found by: a model tester.

Symptom: A relative path outside the cluster directory became absolute for the host that ran the command. At the next
restart, the other hosts started empty.

Cause: Paths were resolved on loading, and `write_config` guessed their original form.

Fix: These commands edit the config with its paths as written.

Test: `test_config_edit_keeps_relative_and_absolute_paths` in tests/cluster/test_node_control.py. Without the fix both
paths change.

Cost: None.
