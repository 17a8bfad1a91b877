# top_omits_account_while_other_engine_is_down: While an engine was down, `account top` omitted the accounts nearest their limit

Status: fixed. No release has this bug.

Found by: a model tester.

Symptom: An account at 99% of its balance was missing from `account top`, and its own and its firm's `warning` were false.

Cause: [An earlier fix](account_show_reports_canceled_orders.md) discarded a gateway's view that a silent engine could not confirm. The ranking and the warnings then used only the fills.

Fix: They use that view, which is what the gateway enforces. The amounts stay null.

Test: `test_silent_engine_hides_no_account_that_is_near_its_limit`.

Cost: A warning can count an order that the silent engine has canceled.
