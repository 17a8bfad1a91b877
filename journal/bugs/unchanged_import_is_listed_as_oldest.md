# unchanged_import_is_listed_as_oldest: `audit list` showed an import without changes as the oldest action

Status: fixed

Found by: a model tester.

Symptom: It was omitted from the newest rows.

Cause: Applied rows are sorted by sequence, and such an import has the sequence 0.

Fix: It is listed at its completion, like a row that is not applied.

Test: `AuditStoreTest.ActionWithoutAnEventIsListedAtItsCompletion`.

Cost: None.
