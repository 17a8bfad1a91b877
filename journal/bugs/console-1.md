# console-1: after a withdrawal, an account with resting orders showed 0 open orders

Status: fixed

Found by: a model tester.

Symptom: For about 10 s after a withdrawal, a logged-out account with 10 resting orders showed as active, with
none.

Cause: A withdrawal activates the account at a gateway without loading its orders, and the gateway reported
that count.

Fix: A gateway omits such an account from its exposure reply, so the admin node asks the engines.

Test: `test_withdrawal_does_not_hide_the_orders_of_a_logged_out_account`.

Cost: None known.
