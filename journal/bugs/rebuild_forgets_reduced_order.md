# rebuild_forgets_reduced_order: a rebuild forgot an OUCH order that a FIX login had reduced

Status: fixed

Found by: a model tester.

Symptom: After the rebuild, the order's trade came only as `unknown_execution`, and a cancel by the reduction's ClOrdID was refused while the order was live.

Cause: A rebuild gave an order to a login only at an Enter or Replace. A reduction has only a cancel label.

Fix: An order without an owner goes to the login whose labeled reduction or cancel takes effect. The record lacks that session's key, so the order gets a new one, and is recognized by its order reference.

Test: `test_rebuild_keeps_an_ouch_order_that_a_session_has_reduced`, also with a later replace.

Cost: None. The order's trades from before that request are still `unknown_execution`.
