# ledgers-6: a withdrawal left a working gateway for a paused one

Status: fixed.

Found by: a model tester.

Symptom: with snapshots of 400 ms, a `login_timeout` of 3 s and the other gateway paused, a withdrawal took 5.5 s,
against 0.4 s at 22a83c2.

Cause: the fix of records-6 forwarded it after a tenth of `login_timeout`, which was less than a slow snapshot takes.

Fix: it is forwarded after 1 s, or after `login_timeout` if that is less.

Test: `WithdrawalTest.WithASlowSnapshotDoesNotWaitForAPausedGateway`. Without the fix, there is no answer after 500 ms.

Cost: a broken gateway delays a withdrawal by 1 s at every `login_timeout`.
