# firm-kill-pending: a firm shows as `killed` while an engine still has its orders

Status: fixed

Found by: a model tester.

Symptom: While an engine is down, `firm kill` exits with 2, but `firm show`, `account show` and the console say `killed`. The firm's orders
at that engine are open, and can trade when it returns, until it applies the kill.

Cause: Only an account's kill had an event for the engines' confirmation.

Fix: The firm's state is `kill_pending` until the sequencer publishes `FirmAction::kConfirmKill`, or a new generation starts.

Test: `test_kill_is_pending_until_every_engine_has_applied_it` in tests/cluster/test_firms.py.
