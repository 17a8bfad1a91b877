# import_ignores_misnamed_firm_limit: an import ignored `Firm Limit (USD)`, and created the firm without a limit

Status: fixed

Found by: a model tester.

Symptom: It only warned, if the file had every account limit.

Cause: No unknown column was taken for `firm_limit`, because most files lack it and have unrelated numbers.

Fix: A header that starts with "firm" and looks like a limit is refused.

Test: `test_ambiguous_firm_cells_are_refused`.

Cost: None.
