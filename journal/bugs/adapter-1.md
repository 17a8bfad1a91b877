# adapter-1: after a lost FIX state directory, a live order was rejected as stale and then entered again

Status: fixed. The fix of leads-14 had caused it.

Found by: a model tester.

Symptom: If the gateway had restarted that day, the resend of a live order got reason 8, and its ClOrdID was accepted
again.

Cause: The day's start was bounded only by the first connection, and that check preceded the one for possible
duplicates.

Fix: `possible_duplicate` comes first, and uses the ClOrdID on the current day.

Test: `test_resend_of_a_live_order_is_not_stale_after_the_state_is_lost`; it fails without the fix.

Cost: On a day with unknown orders, a resend from before the roll also uses its ClOrdID if the gateway has restarted
since; see fix-stale-resend.md.
