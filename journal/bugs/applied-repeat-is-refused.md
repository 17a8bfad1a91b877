# applied-repeat-is-refused: the repeat of an applied import or new password can exit with 1

Status: open

Found by: a model tester.

Symptom: Exit code 1 means that nothing changed, but two repeats of an applied action get it. Neither applies twice.

1. An import has `killed` or `restricted_symbols`, and that control ends before the repeat. The error names the cell.
2. An action returns a password or a token, and `rotate-secret password_key activate` precedes the repeat. The error is `request_id_conflict`.

Cause: The admin node checks those cells against the current state, before the sequencer looks the id up. The request's hash covers the
password's hash, which depends on the key.

Proposed fix: Look the id up before the state is checked, and try each accepted key as a variant of the request.

Test: `test_repeat_of_an_applied_import_ignores_a_later_reinstatement` in tests/cluster/test_bulk_changes.py is an expected failure. The second case has none.
