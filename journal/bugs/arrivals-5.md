# arrivals-5: orders for a superseded account of a plain login with several accounts got no reply

Status: fixed. No release had it.

Found by: a model tester.

Symptom: A later login took one account of a waiting login. The session stayed open, and its new orders for that account
had no reply.

Cause: A plain session withholds a reject until a fence shows that the order is no resend. A moved account gets no
fence.

Fix: Such an order closes the session, with a message. A reject would be wrong for the resend of a live order.

Test: `LoginOrderTest.OrderForASupersededAccountClosesAPlainSession` fails without the fix.

Cost: The client must log in again for its other accounts too.
