# operator-10: `cluster drain` drained a cluster's last gateway

Status: fixed.

Found by: a model tester.

Symptom: With one gateway, `drain` exited with 0 and no login was possible. Two concurrent commands could drain the last
two gateways (tools-7).

Cause: `drain` shared the check of `restart`, which passes a node without peers, and checked only before it acted.

Fix: `drain` requires another gateway in service, and checks again once its own drain is visible. If that fails, it
undoes the drain.

Test: `test_only_gateway_restarts_but_is_not_drained` and `test_concurrent_drains_leave_a_gateway_in_service` in
tests/cluster/test_node_control.py. Without the fix the first sees exit code 0; the second depends on a race.

Cost: Two concurrent commands can both fail, after ending some sessions.
