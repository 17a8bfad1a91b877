# failed_archive_is_audited_as_applied: A failed `orders archive` was audited as applied

Status: fixed

Found by: a model tester.

Symptom: The command exited with 1, and its row said `applied`.

Cause: The outcome was recorded before the completion check, which does this action's work.

Fix: It is recorded after that check.

Test: `test_archiving_is_audited_with_its_outcome`.

Cost: None.
