# K6: an order that had executed was resolved as not live

Status: fixed.

Found by: the developers' own records; a model tester reproduced it.

Symptom: With the outcome History unavailable, both libraries resolved a filled order as not live, which means that it
never executed.

Cause: A resolution had no state for a closed order whose executions are unknown.

Fix: Such an order is resolved as `kUnknown` (Python: `UNKNOWN`).

Test: `RecoveryTest.ClosedOrderIsNotResolvedAsNotLiveWithoutHistory` and its Python twin, which got not live.

Cost: `ResolvedState` has one more value.
