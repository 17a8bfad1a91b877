# cursor-after-trimmed-history: a C++ cursor that was stored in `on_executed` repeated executions if history was unavailable

Status: fixed. The fix of stream-3 had introduced it, and no release had it.

Found by: a model that read the code.

Symptom: An application that stored its cursor during such a recovery, and restarted before the last report, got some
executions twice.

Cause: The library counted the retained executions from the old cursor, which omits the trimmed ones.

Fix: It counts back from the cursor at the fence, within that cursor's generation.

Test: `RecoveryTest.CursorInsideOnExecutedCountsTheExecutionsThatAreNotRetained`; without the fix the counts were 5, 6
and 20.

Cost: None.
