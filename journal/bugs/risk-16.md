# risk-16: a request of the old day used up the new day's numbers

Status: fixed.

Found by: a model tester of exposure, fencing and matching.

Symptom: After `stale_control` for order 500 and System Event `S`, order 1 got no reply.

Cause: A fence reply had started the new day's series before the stream had, and an approval used up its number in that
series.

Fix: While an account is ahead of its stream, the gateway itself answers `stale_control`, and no request uses up a
number.

Test: `DayRollTest.GatewayThatLagsBehindTheRollCancelsRestatedOrdersAndUsesUpNoId`.

Cost: None.
