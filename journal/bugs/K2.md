# K2: an order that an end marker had declared dead went live

Status: fixed for a client that waits for Login Accepted or numbers its logins. For the early orders of a plain client it is a
contract: an end marker covers them only if they reached their gateway before the next login. A login and order that the network
delays beyond that have the same bytes and timing as a new login with a new order.

Found by: the developers' own records; a model tester reproduced it.

Symptom: A client sent a login and an order to a paused gateway, and recovered at another. The first gateway resumed,
and the order executed.

Cause: The guard against late takeovers measured from the moment at which the gateway read the login, so it missed the
time in the socket.

Fix: With [conditional logins](../gateway-logins.md), an early order gets `unavailable` if another login has had the account since the gateway last
found its connection without input. A delayed numbered login gets no account.

Earlier attempt, now deleted: If requests precede Login Accepted, the guard starts at the login's earliest possible arrival, and at the stream
position of that time. The session is closed if the account has had a login since. The kernel's receive timestamp alone
was not enough, because a later heartbeat replaces it. After a pause of its own, the gateway therefore also considers
the start of that pause and the connection's age.

Test: `LoginOrderTest.OrderBehindAnUnreadLoginStaysDead`, `test_order_behind_a_login_at_a_paused_gateway_stays_dead`,
`test_order_behind_a_login_that_the_network_has_delayed` and `test_delayed_order_of_a_client_that_awaited_login_accepted_stays_dead`.

Cost: Login Accepted waits for a commit.
