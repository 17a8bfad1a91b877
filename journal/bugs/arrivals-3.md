# arrivals-3: a forward step of the wall clock stopped a library that was failing over

Status: fixed. No release had it. Skew within a round trip remains, in [grants-6](grants-6.md).

Found by: a model tester.

Symptom: A gateway's clock stepped by 2 s while a login was unread. The login lost to its own client's previous login.

Cause: The kernel's timestamp is a wall time, so the step counted as age.

Fix: That of [arrivals-1](arrivals-1.md). The gateway detects steps from 5 ms, and the latest possible arrival never
precedes the newest one.

Test: `LoginOrderTest.WallClockStepDoesNotEndTheLaterLogin` fails without the fix.

Cost: A login that is unread during a step can win against a later one.
