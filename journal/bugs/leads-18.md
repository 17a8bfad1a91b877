# leads-18: FIX Order Status described another order of the previous day

Status: fixed.

Found by: a model tester.

Symptom: A request about a lost sell got Filled, for yesterday's buy of another symbol with that ClOrdID.

Cause: The ClOrdID alone selected the order.

Fix: An order of the previous day must match Symbol and Side, and its status has the Text `previous_day`.

Test: `test_status_does_not_describe_another_order_of_the_previous_day`. It fails on 22a83c2.

Cost: None known.
