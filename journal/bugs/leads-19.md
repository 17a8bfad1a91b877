# leads-19: two FIX orders had one OrderID, and a restated order a wrong AvgPx

Status: fixed. fix-11 is the second symptom.

Found by: a model tester.

Symptom: A restated OUCH order got the OrderID of a rejected one. Its AvgPx covered only the executions after the
restatement.

Cause: OrderID came from the UserRefNum alone, and the import ignored earlier executions.

Fix: An imported order whose number the login may have used gets a serial number instead. It takes the prices of its
missed executions; if one is unknown, AvgPx is 0.

Test: `test_restated_order_has_its_own_order_id_and_true_average_price` fails on 22a83c2. Also
`AveragePriceIsZeroWhileAPriceIsUnknown`.

Cost: None known.
