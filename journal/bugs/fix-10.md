# fix-10: a PossResend of an order that the FIX adapter had rejected was executed

Status: fixed.

Found by: a model tester.

Symptom: Rejected `unavailable`, then New and a trade for the same ClOrdID.

Cause: The adapter stored no ClOrdID for its own rejects.

Fix: It stores that of a refused order or replace. A PossResend gets Order Status, and any other reuse reason 6.

Test: `test_resend_of_a_refused_order_is_not_executed`. It fails on 22a83c2.

Cost: A client that retries a rejected order needs a new ClOrdID, as the manual has always said.
