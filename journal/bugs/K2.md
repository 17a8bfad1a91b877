# K2: an order that an end marker had declared dead went live

Status: partly fixed, with orders-7. What remains needs a lost disconnect, and also either a client that gives up within
100 ms, or a login and order that the network delays together until after the next login. The latter cannot be told from
a new login with a new order: the gateway receives the same bytes at the same time. Without the 100 ms, a quick
reconnect would be closed whenever the stream lags behind the previous login. Nor would that remove the outcome, because
the same delay before the gateway, instead of behind it, is the second case.

Found by: the developers' own records; a model tester reproduced it.

Symptom: A client sent a login and an order to a paused gateway, and recovered at another. The first gateway resumed,
and the order executed.

Cause: The guard against late takeovers measured from the moment at which the gateway read the login, so it missed the
time in the socket.

Fix: If requests precede Login Accepted, the guard starts at the login's earliest possible arrival, and at the stream
position of that time. The session is closed if the account has had a login since. The kernel's receive timestamp alone
was not enough, because a later heartbeat replaces it. After a pause of its own, the gateway therefore also considers
the start of that pause and the connection's age.

Test: `LoginTest.OrderBehindALateLoginStaysDead` and `test_order_behind_a_login_at_a_paused_gateway_stays_dead`; without
the fix the order is accepted. `test_order_of_a_delayed_login_stays_dead` shows the remainder, as an expected failure.

Cost: Such a login that waits over 100 ms, at a starting gateway too, is closed if its account has had another login.
grants-4 narrows that.
