# arrivals-2: a library's immediate next login at a paused gateway stopped it

Status: fixed. No release had it.

Found by: a model tester.

Symptom: The Python client logged in and at once moved to a paused gateway. It stopped in 8 of 40 rounds.

Cause: The connection's age has the resolution of a kernel tick, so the login could be dated before the previous one.

Fix: That of [arrivals-1](arrivals-1.md). The latest possible arrival is the input's timestamp plus 5 ms, and does not
use the connection's age.

Test: `test_next_login_on_an_older_connection_gets_the_account[True]` fails without the fix. The tester's script passes
40 of 40 rounds.

Cost: That of arrivals-1.
