# upgrades-12: with a short timeout, a pending kill did not name the engine

Status: fixed

Found by: a model tester.

Symptom: With an engine down, `account kill 1 --timeout 5` exited with 2 and "no response" from two healthy admin nodes.

Cause: A node answered only after 8 s, when the command had closed the connection.

Fix: The command sends its timeout in a header. After four fifths of it, a node reports an action that is committed and
waits for an engine.

Test: `test_kill_with_a_short_timeout_names_the_unconfirmed_engine` in tests/cluster/test_kill_switch.py, which fails
without the fix.

Cost: Such a command makes a second attempt, and so takes about 1.6 times its timeout.
