# adapter-2: the FIX adapter's own login made an execution `outcome_unknown`

Status: fixed. The fix of fix-2 had caused it.

Found by: a model tester.

Symptom: After a link failure or an aborted Logon, an unanswered order that had filled got Done for Day, and no Trade.

Cause: The adapter counted only the accepted logins of a connected client, so the epochs of its others looked like
another client's.

Fix: The sequencer identifies the adapter's logins by a client token (fix-2.md). Counting every login that the adapter
sent had hidden other clients (drains-2.md). An open order with a higher UserRefNum also proves that a number
was not reused.

Test: `test_adapters_own_login_after_a_logout_leaves_an_execution_certain` and
`OpenOrderWithAHigherNumberProvesThatNoneWasReused`; both fail without the fix. The first runs with and without a
restart.

Cost: See fix-2.md.
