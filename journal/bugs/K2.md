# K2: an order that an end marker had declared dead went live

Status: partly fixed. What remains needs a lost disconnect, and also either a client that gives up within 100 ms, or a
login and order that the network delays together until after the next login. The latter cannot be told from a new login
with a new order.

Found by: the developers' own records; a model tester reproduced it.

Symptom: A client sent a login and an order to a paused gateway, and recovered at another. The first gateway resumed,
and the order executed.

Cause: The guard against late takeovers measured from the moment at which the gateway read the login, so it missed the
time in the socket.

Fix: If requests precede Login Accepted, the guard starts at the kernel's receive timestamp, and at the stream position
of that time. The session is closed if the account has changed since.

Test: `LoginTest.OrderBehindALateLoginStaysDead`; without the fix the next session restates the order.

Cost: Such a login that waits over 100 ms, at a starting gateway too, is closed if its account has changed meanwhile.
