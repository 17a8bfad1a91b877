# departures-2: an expired login of a closed connection ended a live session

Status: fixed

Found by: a model tester.

Symptom: Login, Cancel, Logout and a close waited 17 s at a paused gateway, and then took the account from the client's
next session.

Cause: The fix of [closes-4](closes-4.md) keeps such a connection, and only a login without a connection had an age
limit.

Fix: `decide_login` applies `client_timeout` to both.

Test: `LoginTest.ExpiredLoginOfAClosedConnectionTakesNoAccount` fails without the fix.

Cost: After that timeout, a half-closed client gets a close without Login Accepted, and its cancel has no effect.
