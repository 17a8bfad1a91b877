# applied-repeat-is-refused: the repeat of an applied import or new password can exit with 1

Status: fixed

Found by: a model tester.

Symptom: Exit code 1 means that nothing changed, but two repeats of an applied action get it. Neither applies twice.

1. An import has `killed` or `restricted_symbols`, and that control ends before the repeat. The error names the cell.
2. An action returns a password or a token, and `rotate-secret password_key activate` precedes the repeat. The error is `request_id_conflict`.

Cause: The admin node checks those cells against the current state, before the sequencer looks the id up. The request's hash covers the
password's hash, which depends on the key.

Fix: A request can ask only for its id's outcome (`is_repeat_only`), and the sequencer stores nothing if the id is new. After a conflict, the
admin node sends that form of the import without the check of the state, and of each secret under every accepted key. The control cells are
hashed, so a file that differs in one is still a conflict. Once the old key is retired, its password is void, and the repeat fails because it
cannot return a valid one.

Test: `test_repeat_of_an_applied_import_ignores_a_later_reinstatement`, `test_repeat_returns_its_secret_after_password_key_has_changed`.

Cost: A true conflict takes up to two round trips to the sequencer for each accepted key.
