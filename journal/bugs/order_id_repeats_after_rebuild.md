# order_id_repeats_after_rebuild: A rebuilt adapter repeated the OrderID of a rejected order

Status: fixed

Found by: a model tester.

Symptom: A live order got the OrderID of one that the gateway had rejected before the state was lost.

Cause: OrderID is derived from the UserRefNum, and the record has only those that reached an engine.

Fix: A rebuild continues 2^20 above the record's highest UserRefNum, also for the logins that the record lacks. That is
a bound, not a proof: a login could have had more refusals in a row, or only refused orders in a higher series.

Test: `test_rebuild_repeats_no_order_id_of_an_order_that_reached_no_engine`.

Cost: None.
