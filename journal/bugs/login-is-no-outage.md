# login-is-no-outage: an ordinary login refused early orders after 50 ms if a Cancel waited behind them

Status: fixed. The fix of orders-1 had introduced it, and no release had it.

Found by: a model tester of the core.

Symptom: A new session sent an Enter, a Replace and a Cancel at once. During a leader change, or with a large book, the
Enter got `unavailable`.

Cause: Every wait for a login or for the open counted as an outage.

Fix: A login counts only once it has had no grant and no restated order for the stall timeout. The wait for the open has
that timeout already.

Test: `RequestOrderTest.LeaderChangeDuringALoginRefusesNoOrder`; without the fix both orders were refused.
`CancelOfALiveOrderDoesNotWaitOutALogin` had required the first reject within 60 ms, and now requires both within the
same total of 310 ms.

Cost: With an engine down, such a Cancel waits for the stall timeout instead of 50 ms.
