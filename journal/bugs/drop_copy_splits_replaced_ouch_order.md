# drop_copy_splits_replaced_ouch_order: The drop copy changed the OrderID of an OUCH order that FIX replaced

Status: fixed

Found by: a model tester.

Symptom: The first OrderID stayed New for good, and Replaced and Canceled had another.

Cause: The translator took the replacement's OrderID if only that had a label, because it also derived the owner from
the OrderID.

Fix: A chain keeps its first OrderID. Only the rebuild needs an owner, and tracks it by the labels. The trading session
still names such an order `USERNAME-N`: it cannot know the chain's first reference.

Test: `test_drop_copy_keeps_the_order_id_of_an_ouch_order_that_fix_replaces`.

Cost: None.
