# views-1: a grant's age revived an order whose login was dated too late

Status: fixed (also views-2). No release had it.
[Logins in log order](../gateway-logins.md) have since replaced this fix.

Found by: a model tester of the fix of [arrivals-6](arrivals-6.md), which caused it.

Symptom: Login and Enter waited at a gateway that paused twice, and a heartbeat followed them. The order went live after
another login's end marker had omitted it, in 19 of 20 runs. With one pause and the other login within 4 ms, it did in 13
of 300 (views-2).

Cause: The gateway compared the other grant's age with its estimate of the login's arrival, which is no lower bound. It
ignores pauses that ended over a second ago, and the kernel counts a connection's age in jiffies.

Fix: That comparison uses the time at which the connection began or last had no unread input, less 10 ms.

Test: `LoginOrderTest.OrderBehindAnUnreadLoginStaysDead` and
`LoginTest.GatewayThatLagsBehindThePreviousLoginRefusesOnlyEarlyOrders`.

Cost: More of what remains of arrivals-6: a delayed login with an order is closed if its connection, less those 10 ms,
precedes a grant that the gateway had not seen.
