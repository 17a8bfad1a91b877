# core-2: reports of yesterday's order followed System Event `S`

Status: fixed.

Found by: a model tester.

Symptom: A gateway missed an engine's datagrams during a day roll. A plain client got `S`, entered a new order 1, and
then got yesterday's Executed and Canceled for that number.

Cause: The session reported the event as soon as the trade stream had it.

Fix: `S` waits until no account of the session has an order of the previous day. An answer with TradingDay releases it
earlier, because clients count days from that answer.

Test: `PlainClientTest.ReportsOfThePreviousDayPrecedeTheStartOfDay`; without the fix `S` precedes the Canceled.

Cost: `S` is late for as long as an engine's last reports are.
