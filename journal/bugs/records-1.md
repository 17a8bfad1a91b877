# records-1: an old session took a newly bound account back from a later login

Status: fixed

Found by: a model tester.

Symptom: An order for an account that was bound after the login waited at a paused gateway while its client failed over.
It then went live, although the new session's end marker had omitted it. With cancel on disconnect, the new session's
orders were canceled without a report.

Cause: The takeover of a bound account was dated by the time at which the gateway read the request.

Fix: It is dated as a login with that request behind it, so the rules of competing logins apply. [arrivals-5](arrivals-5.md)
describes the reply to a plain client's order.

Test: `LoginOrderTest.DelayedRequestTakesNoBoundAccountFromALaterLogin` fails without the fix.

Cost: After a gateway's pause, such a request can close its session if the account has had another login.
