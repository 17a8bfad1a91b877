# fix-wall-clock-step: a step of the FIX adapter's clock ended a live session

Status: fixed.

Found by: a model tester.

Symptom: After a forward step of 15 s, the adapter closed a connection for missing heartbeats, and cancel on disconnect followed.

Cause: QuickFIX's timers use the wall clock. So did the wait for a ResendRequest after a Logon.

Fix: The adapter's own [session layer](../fix-sessions.md) has only monotonic timeouts.

Test: `SilenceTimeoutIgnoresStepsOfTheWallClock`.

Cost: None. A step to more than 120 s from the client's clock still ends the session, because SendingTime is then wrong.
