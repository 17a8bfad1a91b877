# departures-6: a closed connection's Logout gets the client's next login closed

Status: fixed.

Found by: a model tester.

Symptom: Both gateways are paused. A client sends Login, Cancel and Logout to one, closes the socket, and sends Login
and Enter to the other, which continues later. That closes the session with "the account changed while this login was
delayed".

Cause: Since the fix of [closes-4](closes-4.md), the first login gets a resumable session, whose end marker could
declare the order dead.

Fix: With [conditional logins](../gateway-logins.md), the session stays open. Only an order that precedes Login Accepted gets `unavailable`, because a
gateway cannot tell a close from a half-close, and a half-closed client can resume and read an end marker.

Test: `test_logout_of_a_closed_connection_does_not_close_the_next_login`, which was an expected failure.

Cost: None.
