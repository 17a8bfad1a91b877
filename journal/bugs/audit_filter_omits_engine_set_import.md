# audit_filter_omits_engine_set_import: `audit list --account-id` omitted an import that changed only the engine set

Status: fixed

Found by: a model tester.

Symptom: No row, and no `truncated`.

Cause: That event names its account in its body.

Fix: The record's account ranges include it.

Test: `test_audit_filter_has_an_import_that_changes_only_the_engine_set`.

Cost: Rows that 0.4.0 wrote stay as they are.
