# clients-1: the C++ client dropped a cancel that was submitted in a recovery callback

Status: fixed.

Found by: a model tester.

Symptom: `cancel_order`, `modify_order` and `cancel_orders` succeeded inside `on_executed` or `on_order_resolved` of a
new session, sent nothing, and the orders executed.

Cause: `finish_recovery` runs the callbacks after it has taken the restatement and before the account is ready. Such a
request was only recorded, until the next reconnect.

Fix: The account notes each reduction that it could not send, and sends the pending ones after the last callback. Python
has no callbacks.

Test: `RecoveryTest.SendsReductionsThatRecoveryCallbacksSubmit`; without the fix no request is written.

Cost: None known.
