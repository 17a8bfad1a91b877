# archives-1: after retention, a new generation listed no voided execution

Status: partly fixed. It remains for a generation that a release before 0.2.0 began. That has no execution totals, so
nothing in the surviving state says where an engine's trimmed trades end. The command says that it cannot list them.

Found by: a model tester.

Symptom: With `journal_retention_bytes`, `voided-executions.generation-0.csv` had 0 of 40 rows, although every engine's
log had them.

Cause: An engine's last surviving match was searched for in the trade journal, and a trimmed or corrupt event ended the
search.

Fix: Match numbers are consecutive, so the generation's execution totals give that match. A backup's check of a stopped
engine uses them too.

Test: `test_voided_executions_are_listed_after_retention` fails without the fix.
`test_voided_executions_are_listed_without_totals` shows the remainder, as an expected failure.

Cost: None.
