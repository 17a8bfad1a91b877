# unchanged-replace-label: the drop copy and a rebuild miss the ClOrdID of a FIX replace that changes nothing

Status: fixed

Found by: a model tester, who compared each fill of a FIX session with the drop copy.

Symptom: A replace with the order's own price and OrderQty gets Replaced, and the session's later reports have its ClOrdID. The drop
copy has no Replaced, and reports the fills under the previous ClOrdID. So does an adapter after `--rebuild`. OrderID, ExecID,
quantities and prices are right.

Cause: `replace_order` in the adapter's `request_handler.cpp` confirms such a replace from its store alone. No request reaches an
engine, so the order record has no label.

The same held for a reduction that a self-trade decrement had overtaken.

Fix: Only an engine's answer confirms a replace. The adapter sends a labeled Modify with `kRenameQuantity`, which keeps the order's
priority. The gateway forwards it, the record shows it as `modified`, and the gateway turns the engine's kIgnored into Modified, so no
rule of the log changes. The adapter repeats it after a failover. An OUCH Replace would have lost the priority, and a reject would have
broken the clients of 0.3.1.

Test: `test_drop_copy_has_the_client_order_id_of_an_unchanged_replace`, `OrderTrackerTest.UnchangedReplaceIsRepeatedUntilAnEngineAnswers`
and `OrderTrackerTest.SelfTradeDecrementConfirmsNoReduction` fail without the fix.

Cost: Such a replace takes one round trip to its engine. Other requests pay nothing.
