# action-across-generations: an action that waits through a new generation undoes a later one

Status: open

Found by: a model tester.

Symptom: `account reinstate` waits for a stopped admin node. A kill applies at another, and a new generation starts. The command then
reinstates the account. The runbook says to stop programs that retry, but the console retries without a time limit.

Cause: A generation refuses only the issue times that an earlier one supplied, and it has none of that one's action times.

Fix: Not made. Superseding all that precedes the generation's first view had no effect, because the log's wall time is 0 until its first
command. The genesis could store the time at which the generation was created.

Test: `test_command_that_waits_for_an_admin_node_does_not_undo_a_later_kill[True]` in tests/cluster/test_action_order.py, an expected failure.
