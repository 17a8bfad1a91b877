# unchanged-replace-label: the drop copy and a rebuild miss the ClOrdID of a FIX replace that changes nothing

Status: open

Found by: a model tester, who compared each fill of a FIX session with the drop copy.

Symptom: A replace with the order's own price and OrderQty gets Replaced, and the session's later reports have its ClOrdID. The drop
copy has no Replaced, and reports the fills under the previous ClOrdID. So does an adapter after `--rebuild`. OrderID, ExecID,
quantities and prices are right.

Cause: `replace_order` in the adapter's `request_handler.cpp` confirms such a replace from its store alone. No request reaches an
engine, so the order record has no label.

Fix: None. The adapter should confirm it only after a logged request, such as a labeled Modify.

Test: `test_drop_copy_has_the_client_order_id_of_an_unchanged_replace`, an expected failure.

Cost: None.
