# resends-6: Python's `cancel_orders` at the open blocked the day's explicit order ids

Status: fixed.

Found by: a model tester.

Symptom: After System Event `S`, `cancel_orders()` took the previous day's next id, so each lower explicit id raised
`ValueError`.

Cause: Unlike in C++, the method had no `order_id` parameter.

Fix: It has one. Without it the id is automatic, and keeps rising in both libraries as documented. Taking the day's
lowest free id instead would collide with the application's own first id.

Test: `test_mass_cancel_at_the_open_can_take_an_explicit_id` fails without the fix.

Cost: None.
