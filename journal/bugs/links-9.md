# links-9: during an outage at a new day's first FIX logon, yesterday's order was described as today's

Status: fixed.

Found by: a model tester.

Symptom: An order that reused a ClOrdID of the previous day got reason 6 and that day's CumQty. So did its status
request.

Cause: After the 5 s wait, the adapter answered from the stored day, which it had not yet compared with the exchange's.

Fix: Until a connection's first reconciliation, status requests and repeated ClOrdIDs get a BusinessMessageReject with
reason 4.

Test: `test_stored_client_order_id_gets_no_answer_while_the_day_is_unknown`; it fails without the fix.

Cost: Closed orders have no status in that state either.
