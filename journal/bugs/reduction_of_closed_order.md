# reduction_of_closed_order: FIX reported a canceled order as Replaced and Filled

Status: fixed, except for the case under Open

Found by: a model tester, who compared a session with the drop copy.

Symptom: A client lowered an order to its executed quantity, and got Replaced with OrdStatus Filled. But cancel on disconnect or the desk had canceled the order, as the drop copy showed.

Cause: Such a reduction is an OUCH Cancel of the whole remainder. The adapter took an earlier Cancel's answer for its own, and in a recovery, the order's absence from the book.

Fix: A replace of an order that the library is already canceling, or has seen close, is no reduction: it is an OUCH Replace, which that cancel rejects. A recovery confirms a reduction only if an engine's answer is stored.

Open: By reading, and not reproduced: after a connection's end, `save_confirmed_cancel` stores any Canceled with the reason `user`, also a partial step or the library's own Cancel. If something else
then closes the order, with its executions at or above the reduction's OrderQty, the next recovery still confirms the reduction. No fix was tried.

Test: `test_reduction_is_not_confirmed_by_cancel_on_disconnect` and `test_lost_reduction_is_not_confirmed_by_a_cancel_of_the_desk`.

Cost: If such a reduction was applied, and its answer lost, the order is Done for Day with that request's ClOrdID, instead of Filled.
