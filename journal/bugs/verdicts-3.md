# verdicts-3: a login directly after Login, Cancel and Logout drops that cancel

Status: fixed

Found by: a model tester.

Symptom: Without any fault, the order stayed open in 84 of 120 rounds, and in 60 of 60 at 22a83c2. The next login
restates it. With 0.1 s before that login, it never stayed open.

Cause: The next login deactivates the account before the first one's takeover has applied the cancel.

Fix: A Logout detaches the session as before, but the connection's close waits until its requests are applied. A client
that logs in again without awaiting the close fences its own requests, as any takeover does
([arrivals-4](arrivals-4.md)).

Test: `test_next_login_drops_no_cancel_that_preceded_a_logout`, `LoginTest.LogoutClosesTheConnectionOnlyAfterItsCancel`
and `LogoutReportsACancelThatIsStillUnanswered` fail without the fix.

Cost: The close takes a round trip to the engine, and up to `login_timeout` in an outage.
