# initiators-5: a FIX size reduction during a recovery let the order trade above its new OrderQty

Status: fixed

Found by: a model tester.

Symptom: While another engine was down, 40 of an order's 100 shares executed unreported. The client reduced it to 50,
and it later traded to 90.

Cause: An OUCH Cancel names an open quantity. The adapter computed that from the stored CumQty, which lacks the
executions until the recovery ends, and those after a close.

Fix: The quantity also counts the restated ExecutedQuantity and every execution received. An execution that the adapter
cannot yet report repeats the Cancel.

Test: `test_size_reduction_counts_the_executions_of_an_unfinished_recovery` fails without the fix.

Cost: None known.
