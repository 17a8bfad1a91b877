# action-across-generations: an action that waits through a new generation undoes a later one

Status: fixed

Found by: a model tester.

Symptom: `account reinstate` waits for a stopped admin node. A kill applies at another, and a new generation starts. The command then
reinstates the account. The runbook says to stop programs that retry, but the console retries without a time limit.

Cause: A generation refuses only the issue times that an earlier one supplied, and it has none of that one's action times.

Fix: Issue times no longer come from a wall clock, which also let a forward step make a waiting action look newer. They count
[the time that is known to have passed](../action-order.md#a-clock-that-never-runs-ahead) in the sequencer's log, and a generation
supersedes everything before its first view.

Failed attempt: The same rule on the wall time had no effect, because that is 0 until the log's first command.

Test: `test_command_that_waits_for_an_admin_node_does_not_undo_a_later_kill[True]` in tests/cluster/test_action_order.py,
`SequencerTest.StepOfTheWallClockDoesNotMoveTheActionClock`, and tests/unit/sequencer/action_times_test.cpp.
