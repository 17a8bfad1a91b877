# runbook-9: `reload` exited with 0 and left a moved service running

Status: fixed

Found by: a model tester.

Symptom: A moved node that a service manager had started kept running at its old address.

Cause: Moved nodes were found only by their pid files.

Fix: `reload` asks this host's addresses for each node of another host. If one answers, it reloads the others, names the
process and exits with 1. It sends no signal, because the service manager would restart the node.

Test: `test_reload_fails_while_a_moved_service_runs` in tests/cluster/test_node_control.py fails without the fix. A
paused service does not answer, and is not found.

Cost: One local connection attempt per node.
