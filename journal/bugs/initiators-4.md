# initiators-4: the automatic return and a failover took back an account that another login had

Status: fixed.

Found by: a model tester.

Symptom: A login with two accounts failed over, and another login took one of them. When the first gateway was back, the
first client returned to it with a new session, and the second client stopped. Another failover had the same effect.

Cause: Neither library's condition for the return considered moved accounts, and every login took all of its accounts.

Fix: A failover and the return send a [reconnect login](../library-logins.md), which the sequencer refuses for each account
whose last login was another client's. A first fix named the accounts whose move had been reported, in `+exclude_accounts`.
That missed the second before the report, and a client that was disconnected.

Test: `test_failover_before_the_report_leaves_a_moved_account_with_its_new_login`, `test_disconnected_client_stops_after_another_login`,
`LoginTest.TakesOverOnlyAtTheStartAndOnRequestUntilALoginIsAccepted` and `RefusedAccountTest`; with a takeover in place of
the reconnect, each fails.

Cost: Until `move_to_gateway`, such a client stays away from its first gateway, and gets neither resolutions nor missed
executions for the moved account. That holds even if the other client has logged out.
