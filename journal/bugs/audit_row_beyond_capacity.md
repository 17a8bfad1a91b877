# audit_row_beyond_capacity: a kill's audit row can be lost after 65,536 unsynced controls

Status: open

Found by: a model tester, who compared the guarantees with the admin nodes' reference. It was not reproduced on a running cluster.

Symptom: The guarantees say that a kill's audit row survives whatever the kill survives. While no admin node can sync, the sequencer keeps
65,536 rows or 64 MiB. A further kill applies, and its row is lost if its admin node then ends.

Cause: A kill is never refused, and the sequencer's replicated state is bounded.

Fix: None. No bounded state has the rows of unboundedly many kills, so one of the two rules must give way at some count. Reserving rows for
kills, which other controls now share, would make it rarer.

Test: `KillAuditRowsTest.KnownBugKeepsTheRowOfEveryKill` is an expected failure.
