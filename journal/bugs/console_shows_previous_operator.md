# console_shows_previous_operator: the next operator of a tab saw the previous one's data

Status: fixed

Found by: a model tester.

Symptom: After a revocation or a `#token=` address, a form was refilled with another firm's accounts, amount and reason. After Sign out, a pending
action's line and the page's address stayed.

Cause: Three paths ended a session, and each cleared another part of the state.

Fix: `setToken` clears all of it. A stopped action keeps its status, which only its own operator sees.

Test: `test_next_operator_sees_nothing_of_the_previous_one`.

Cost: None.
