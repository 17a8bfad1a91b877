# arrivals-6: a client's own finished login gets its next one closed

Status: fixed.

Found by: a model tester.

Symptom: During a gateway's pause, a client logs in elsewhere, disconnects, and sends Login and Enter to the paused
gateway. That closed the session: 34 of 13,436 logins under a load with pauses. If the previous session was
still open, it ended too. 22a83c2 does not close it.

Cause: `check_overtaken_login` compares the previous grant with the gateway's stream position at the pause's start. The
reply had that grant's age only if it was below 100 ms.

Fix: With [conditional logins](../gateway-logins.md), the session stays open. Only an order that precedes Login Accepted gets `unavailable`.

Earlier attempt, now deleted: The reply has that age again, less 0.1% for clock drift. Since [renewals-1](renewals-1.md) no leader change
overstates it, and the gateway measures the wait from the [earliest possible arrival](views-1.md) to the reply. So a wait within the
age proves that the grant preceded the login. The time before a gateway's first poll now counts as a pause, or a later
heartbeat would have dated a login too late there. The remainder needs an upper bound of the grant's time on the
gateway's clock, and the reply's arrival is the only one.

Test: `LoginTest.GatewayThatLagsBehindThePreviousLoginRefusesOnlyEarlyOrders` and `test_own_previous_login_does_not_close_the_next`.

Cost: That order is refused whenever the gateway had not seen the previous grant, however old it is.
