# clients-7: a C++ cursor that was stored in `on_executed` repeated executions after a new generation

Status: fixed.

Found by: a model tester.

Symptom: An application's position was 210 instead of 110: each restart delivered the new generation's executions again.

Cause: The library added a missed execution of the new generation to its count for the old one, and took the marker's
cursor only after the callbacks.

Fix: Each Executed that is restated from a cursor has CursorGeneration, its generation's index among the kept ones. The
count moves to that base, and the last missed execution carries the marker's cursor. A first fix inferred the index from
the match number, which failed after two missed generations and a skipped number.

Test: `RecoveryTest.CursorInsideOnExecutedFollowsTheGenerations` and
`test_client_gets_each_execution_of_two_generations_after_a_skipped_number`; without the option, the first count stays in
generation 0.

Cost: 3 bytes for each such report.
