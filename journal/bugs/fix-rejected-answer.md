# fix-rejected-answer: one invalid Heartbeat ended a FIX connection's TestRequests

Status: fixed.

Found by: a model tester, by reading, and then on a cluster.

Symptom: After the adapter had rejected the answer to a TestRequest, or the client the TestRequest itself, no report was
acknowledged. From the next roll until a reconnect, every order got `stale_order`.

Cause: At most one TestRequest is outstanding, and only a resend, a GapFill or a reset replaced it.

Fix: Either Reject also replaces it, at most once a second, so that a client whose every Heartbeat is invalid causes no busy loop.

Test: `ReplacesATestRequestOnceASecondIfEitherSideRejectsItsExchange`.

Cost: None.
