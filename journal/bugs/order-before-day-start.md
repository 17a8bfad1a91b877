# order-before-day-start: an order of the new day was accepted before System Event `S`

Status: fixed. The fix of core-2 had introduced it, and no release had it.

Found by: a model tester of the clients.

Symptom: One account of a login waited for yesterday's last reports, and another's new order was accepted. The libraries
and the FIX adapter took it for yesterday's, and after a failover resolved it as not live although it had filled.

Cause: `S` waited for every account of the session, but orders only for their own account.

Fix: No account of the session approves an order, and no request uses up a number, until `S` is queued. Sending `S`
early instead would bring back core-2.

Test: `DayRollTest.NoAccountOfASessionStartsTheDayBeforeItsSystemEvent`; without the fix the order preceded `S`.

Cost: One engine's late reports delay the first orders of all accounts of that login. If that engine also fails, they
get `unavailable` until it returns, or until a balance query releases `S`.
