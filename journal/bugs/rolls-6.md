# rolls-6: one slow engine made the opening FIX orders for other engines `market_closed`

Status: fixed

Found by: a model tester.

Symptom: An order rested at an engine whose packets were 300 ms late. Directly after a roll, 2 to 4 orders for another
engine were rejected.

Cause: The gateway withholds System Event `S` until the last expiry. Until then, the adapter's orders name the previous
day ([closes-2](closes-2.md)).

Fix: After a close, requests wait in the adapter while an accepted order is open, and for 100 ms after its expiry,
because `S` follows in the gateway's next write. As for queued reports, a cancel or 5 s ends the wait.

Test: `DayStartMayBeWithheldUntilShortlyAfterTheLastExpiry` covers the rule. A cluster test would depend on those 100
ms, so there is none; the tester's case passes with delayed and with lost packets.

Cost: A request directly after a close gets its answer that much later. If `S` is withheld only for an unanswered
request or another account of the login, an order still gets `market_closed` until then.
