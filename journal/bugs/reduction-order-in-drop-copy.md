# reduction-order-in-drop-copy: The reference said that the drop copy reports a reduction differently from its session

Status: not reproduced

Found by: a review of the documents.

Symptom: The reference said that the drop copy reverses Replaced and Restated of an overtaken reduction, and shows a
replace to CumQty as Canceled.

Cause: It was outdated: the translator already follows the reduction's label.

Fix: The statement is deleted.

Test: `test_drop_copy_confirms_an_overtaken_reduction_at_its_last_step`,
`test_replace_to_the_executed_quantity_fills_the_order_in_the_record` and the random chains of `test_fix_identity.py`
find no such difference.

Cost: None.
