# drop_copy_misnames_moved_order: The new firm's drop copy lacks the FIX ids of an order that rested during the move

Status: intended

Found by: a model tester, in the first version of the [firm history](../firm-history.md).

Symptom: Its fill has the order reference as OrderID, OUCH's ClOrdID, and after an earlier fill an AvgPx of 0.

Cause: The label and the earlier executions are the old firm's events.

Fix: None: they name the old firm's login and show its prices. The manual says so.

Test: None.

Cost: None.
