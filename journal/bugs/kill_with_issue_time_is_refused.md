# kill_with_issue_time_is_refused: A kill with an `issue_time` was refused

Status: fixed

Found by: a model tester.

Symptom: An HTTP client that sent `issue_time` with every action, as the manual says, got 400 for kills, mass cancels
and withdrawals.

Cause: Only the actions that it orders had the parameter.

Fix: Every action accepts it. It has no effect on one that cannot be superseded.

Test: `test_every_action_accepts_an_issue_time`.

Cost: None.
