# verdicts-2: an order for a moved account closed the whole plain session

Status: fixed. No release had it.

Found by: a model tester.

Symptom: Cancel on disconnect then removed the other accounts' orders. Five of 35 runs of the tester's audit failed on
that close.

Cause: The attempted fix of [arrivals-5](arrivals-5.md) also closed a session whose order could get `stale_epoch`.

Fix: That attempt is reverted.

Test: `SupersededAccountTest.OrderLeavesTheSessionOpen` fails with that attempt.
`test_promises_hold_under_faults` failed on it once.

Cost: None.
