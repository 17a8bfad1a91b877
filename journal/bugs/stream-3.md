# stream-3: a cursor recovery dropped an execution of the current day and reported HistoryUnavailable

Status: fixed.

Found by: a model tester of the stream.

Symptom: with a retention limit, a login that overtook a trade report got no execution, the flag, and a cursor that was
already past it.

Cause: `ExecutionLoader` noticed a match in transit only at an older report of the same engine. Without one, it walked
to a trimmed event and gave up. It also discarded every report that it had found whenever an older one was trimmed.

Fix: if an engine's last match is of the current day and the walk reaches the day's start without it, the replay waits.
An incomplete replay delivers its retained reports before the flag.

Test: `TrimmedExecutionTest.WaitsForAMatchInTransit` and `DeliversTheRetainedReportsOfAnIncompleteReplay`. Without the
fix, both end as unavailable with no report.

Cost: none.
