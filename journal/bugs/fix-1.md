# fix-1: a FIX session of a login with several accounts continued after losing its account

Status: fixed, by the change in leads-1.md.

Found by: a model tester.

Symptom: No execution was reported, and a cancel got no answer.

Cause: The gateway ended a session only when all accounts of its login had moved.

Fix: The gateway tells the client library of the move, and the library stops when every account that it uses has moved.

Test: `test_session_ends_when_only_its_account_of_the_login_moves`. It fails on 22a83c2.

Cost: The session ends up to 1 s after the move.
