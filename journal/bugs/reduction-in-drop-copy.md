# reduction-in-drop-copy: the drop copy and a rebuild disagree with a FIX session about a size reduction

Status: fixed

Found by: a model tester, who compared every report of a FIX session with the drop copy while nodes failed.

Symptom: A replace to CumQty or less gets Replaced with OrdStatus Filled. The drop copy had Canceled with the old OrderQty, and a rebuild
gave the order that status and its previous ClOrdID. If an execution overtook a reduction, the drop copy had Replaced at its first step,
with an OrderQty that the client never sent. Together they affected 88 of 1,105 orders in one run. Executions were right.

Cause: A reduction is one or more OUCH Cancels. Their label had only the ClOrdID, so the record did not show which of them completes it, or
that it was a replace.

Fix: The label has the replace's OrderQty. The translator keeps the reduction pending until the order is within it, as the adapter does.

Test: `test_replace_to_the_executed_quantity_fills_the_order_in_the_record` and `test_drop_copy_confirms_an_overtaken_reduction_at_its_last_step`
fail without the fix.

Cost: A label has 88 bytes instead of 80.
