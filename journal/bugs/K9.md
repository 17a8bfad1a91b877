# K9: an order executed long after its 1 s deadline

Status: closed, an inherent limit; see docs/guarantees.md.

Result: not fixed; no fix is possible.

Found by: the project's records.

Symptom: If an engine group loses its quorum just after its leader has appended an order, the order executes when the
quorum returns.

Cause: The deadline is checked against the time in the log entry, which is that of the append. Every replica must reach
the same result from the log alone.

Fix: None. A new leader that finds the entry in one surviving log cannot tell whether a backup committed and acked it at
once, so it must keep it and give it the same outcome. A second entry that confirms a timely commit only moves the
problem: it can be delayed in the same way, and the order cannot be acked before it. Nor can a replica check its own
clock, because it can be paused between that check and the execution. A client that needs a bound must treat an
unanswered order as live, and can send its Cancel, which follows it in the log. That does not stop an order that
executes on arrival.

Test: `test_order_that_commits_after_its_deadline_expires` in tests/cluster/test_engine_stalls.py, marked as expected to
fail.

Cost: None.
