# adapter-2: the FIX adapter's own login made an execution `outcome_unknown`

Status: fixed. The fix of fix-2 had caused it.

Found by: a model tester.

Symptom: After a link failure or an aborted Logon, an unanswered order that had filled got Done for Day, and no Trade.

Cause: The adapter counted only the accepted logins of a connected client, so the epochs of its others looked like
another client's.

Fix: It counts every login that it sends, and stores the count with the next commit, also without a connected client.
At first that count was in memory until the login's next connection, so a restart of the adapter lost it. An open order
with a higher UserRefNum also proves that a number was not reused.

Test: `test_adapters_own_login_after_a_logout_leaves_an_execution_certain` and
`OpenOrderWithAHigherNumberProvesThatNoneWasReused`; both fail without the fix. The first runs with and without a
restart.

Cost: See the status of fix-2.md. A crash in the one round between a login and its commit leaves it uncounted, which can
give `outcome_unknown`. Counting it earlier could hide another client's login.
