# clients-7: a C++ cursor that was stored in `on_executed` repeated executions after a new generation

Status: partly fixed. Executions can repeat after two missed generations and a skipped number.

Found by: a model tester.

Symptom: An application's position was 210 instead of 110: each restart delivered the new generation's executions again.

Cause: The library added a missed execution of the new generation to its count for the old one, and took the marker's
cursor only after the callbacks.

Fix: The count moves to the base of each execution's generation, and the last missed execution carries the marker's
cursor. Cursors number only the kept generations. If the cluster skipped a number and the client missed two generations,
a cursor from the middle of the first of them still repeats executions, which their match numbers reveal; it never omits
one. No report says which of the kept generations an execution belongs to, and a guess could omit executions.

Test: `RecoveryTest.CursorInsideOnExecutedFollowsTheGenerations`; without the fix every count stays in the first
generation. `KnownBugCursorInsideOnExecutedFollowsTwoGenerationsAfterASkippedNumber` is the expected failure.

Cost: None known.
