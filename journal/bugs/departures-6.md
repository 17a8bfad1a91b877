# departures-6: a closed connection's Logout gets the client's next login closed

Status: open. The client can log in again.

Found by: a model tester.

Symptom: Both gateways are paused. A client sends Login, Cancel and Logout to one, closes the socket, and sends Login
and Enter to the other, which continues later. That closes the session with "the account changed while this login was
delayed".

Cause: Since the fix of [closes-4](closes-4.md), the first login gets a resumable session, whose end marker could
declare the order dead.

Fix: None. A gateway cannot tell a close from a half-close before it writes, and a half-closed client can resume.
Ignoring that grant could revive a dead order. Undoing the fix of closes-4 would drop cancels without any fault, which
is worse. The grant's age ([arrivals-6](arrivals-6.md)) does not help: that grant does follow the second login's arrival.

Test: `test_logout_of_a_closed_connection_does_not_close_the_next_login`, as an expected failure.

Cost: None.
