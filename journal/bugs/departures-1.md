# departures-1: an applied cancel waited for an unrelated engine

Status: fixed

Found by: a model tester.

Symptom: With engine 1 down, Login, a Cancel for engine 0 and Logout closed after 10 s with "may have had no effect". A
resumed session got no End of Session after a move.

Cause: The fix of [arrivals-4](arrivals-4.md) sends a copy of the cancel to every engine, and each copy counted as a
pending request.

Fix: Those copies do not count. A Logout still waits for the order's restatement, and for the second copy that follows
it.

Test: `UnrelatedEngineOutageTest.LogoutWaitsOnlyForTheEngineOfItsCancel` fails without the fix.

Cost: If the account moves before the order's restatement, End of Session does not wait for the cancel's report. The
later login's restatement shows the outcome.
