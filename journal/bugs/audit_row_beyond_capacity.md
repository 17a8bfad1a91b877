# audit_row_beyond_capacity: a confirmed kill's audit row could be lost after 65,536 unsynced controls

Status: fixed for a confirmed kill, under rule version 4. The guarantee now says "confirmed", which is weaker: for the rest, no fix is possible.

Found by: a model tester, who compared the guarantees with the admin nodes' reference.

Symptom: While no admin node can sync, the sequencer keeps 65,536 rows or 64 MiB. A further kill was confirmed, and its row was lost if its admin node then ended.

Cause: The admin node assumed that the sequencer had kept the row.

Fix: The sequencer reports a dropped row before its reply. The control applies at once, but is confirmed only if an admin node's disk has the row. Otherwise the outcome is unknown, and the error says that the control is in effect.
The same holds for every control.

A kill that is never confirmed can still lose its row. No bounded state has the rows of unboundedly many kills, and a kill is never refused.

Test: `test_kill_beyond_the_sequencers_rows_applies_but_is_confirmed_only_with_a_disk` and `KillAuditRowsTest.DropsAndReportsRowsBeyondEitherLimit`.

Cost: Beyond that limit, and until an admin node's disk works, a control exits with 2.
