# operator-16: a `move` that was undone before it was applied emptied the nodes at their next start

Status: fixed.

Found by: a model tester.

Symptom: After a move and its reversal for each host, and a restart, the cluster was back at its genesis.

Cause: Each move assigns new, empty data directories. After the reversal the old processes still answered at the
configured addresses, so `reload` kept them and the next `move` counted them as copies.

Fix: A node reports the name of its data directory. `reload` stops a node whose directory is not the configured one, and
`move` does not count it as a copy.

Test: `test_move_that_is_undone_before_it_is_applied_keeps_the_data` in tests/cluster/test_node_control.py. Without the
fix the second host moves.

Cost: One more authenticated HTTP route on each node.
