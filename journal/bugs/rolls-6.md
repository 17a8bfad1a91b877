# rolls-6: one slow engine made the opening FIX orders for other engines `market_closed`

Status: fixed

Found by: a model tester.

Symptom: An order rested at an engine whose packets were 300 ms late. Directly after a roll, 2 to 4 orders for another
engine were rejected.

Cause: The gateway withholds System Event `S` until the last expiry. Until then, the adapter's orders name the previous
day ([closes-2](closes-2.md)).

Fix: An order names the day that its client has [confirmed](../fix-trading-days.md), so the gateway holds it until `S`.
Until 0.3.1, requests waited in the adapter while an accepted order was open after a close, and for 100 ms longer.

Test: `test_order_enters_while_the_start_of_day_waits_for_an_expiry`.

Cost: Until `S`, the ClOrdIDs of the previous day are still in use.
