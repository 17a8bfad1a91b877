# records-15: after `move`, `cluster down` on the old host stopped nothing

Status: fixed.

Found by: a model tester.

Symptom: `down` exited with 0, and the moved nodes kept running.

Cause: It took a pid file only if the config lacked its node.

Fix: `down` also stops the processes that run on this host for nodes of another host. `reload` uses the same check.

Test: `test_down_stops_the_nodes_that_moved_away` in tests/cluster/test_node_control.py. Without the fix host c still
runs.

Cost: None.
