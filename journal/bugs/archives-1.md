# archives-1: after retention, a new generation listed no voided execution

Status: closed, only with data of an earlier release; see CHANGELOG.md.

Result: partly fixed (also totals-2). It remains if a trimmed or corrupt event follows an engine's last readable trade,
and either 0.1.0 began the generation, or 22a83c2 did and the engine's logs start after the surviving state. The upgrade
from 0.1.0 restarts the count of messages separately at each end. The command says that it cannot list them.

Found by: a model tester.

Symptom: With `journal_retention_bytes`, `voided-executions.generation-0.csv` had 0 of 40 rows, although every engine's
log had them.

Cause: An engine's last surviving match was searched for in the trade journal, and a trimmed or corrupt event ended the
search.

Fix: Match numbers are consecutive, so the generation's execution totals give that match. A backup's check of a stopped
engine uses them too. Without totals, the search now uses the events after the newest hole (totals-2). If it fails,
the number of the engine's messages that the sequencer has received gives the match. In 140 cases in which the search
succeeded, that number agreed with it unless a journal's tail went further or the engine's log ended earlier.

Test: `test_voided_executions_are_listed_after_retention` and `test_voided_executions_are_listed_without_totals` fail
without the fix. The latter's last case shows the remainder, as an expected failure.

Cost: None.
