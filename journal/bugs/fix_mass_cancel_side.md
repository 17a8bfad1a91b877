# fix_mass_cancel_side: a FIX mass cancel with an unsupported Side was never answered

Status: fixed. 0.4.0 does not have it.

Found by: a model tester.

Symptom: A mass cancel with a Symbol and Side 3 or 8 got no answer. Neither did the login's later ones by Symbol that matched no order.

Cause: Nothing validated a mass cancel's Side. It selected no OUCH side, so no request was sent, and its entry stayed first in the queue of those that await an answer.

Fix: It is refused, by the check that an order's Side has.

Test: `test_mass_cancel_selects_by_symbol_and_side`.

Cost: None.
