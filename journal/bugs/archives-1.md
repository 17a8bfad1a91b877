# archives-1: after retention, a new generation listed no voided execution

Status: partly fixed (also totals-2). It remains for a generation that a release before 0.2.0 began, which has no
execution totals, if a trimmed or corrupt event follows the engine's last readable trade. The command says that it cannot
list them. Comparing the message counts of the engine's and the sequencer's channel could decide that case, and was not
tried.

Found by: a model tester.

Symptom: With `journal_retention_bytes`, `voided-executions.generation-0.csv` had 0 of 40 rows, although every engine's
log had them.

Cause: An engine's last surviving match was searched for in the trade journal, and a trimmed or corrupt event ended the
search.

Fix: Match numbers are consecutive, so the generation's execution totals give that match. A backup's check of a stopped
engine uses them too. Without totals, the search now uses the events after the newest hole (totals-2).

Test: `test_voided_executions_are_listed_after_retention` and `test_voided_executions_are_listed_without_totals` fail
without the fix. The latter's second case shows the remainder, as an expected failure.

Cost: None.
