# verdicts-3: a login directly after Login, Cancel and Logout drops that cancel

Status: open

Found by: a model tester.

Symptom: Without any fault, the order stayed open in 84 of 120 rounds, and in 60 of 60 at 22a83c2. The next login
restates it. With 0.1 s before that login, it never stayed open.

Cause: The next login deactivates the account before the first one's takeover has applied the cancel.

Fix: None was tried.

Test: `test_next_login_drops_no_cancel_that_preceded_a_logout` is expected to fail.

Cost: None.
