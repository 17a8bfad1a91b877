# upgrades-8: `cluster restart` could not apply a new admin token

Status: fixed.

Found by: a model tester.

Symptom: After a change of `admin_token`, `restart` failed at its first gateway, and commands that read the config were
refused, including a kill.

Cause: It sent `POST /drain` with the new token to a process that had the old one.

Fix: A gateway that refuses the token is stopped without a drain, once another gateway is in service. The runbook has a
procedure, which restarts the admin nodes first.

Test: `test_restart_applies_a_new_admin_token` in tests/cluster/test_node_control.py.

Cost: In that restart, each gateway's clients move at once instead of at 10,000 accounts a second.
