# fix-stale-resend: the previous day's resent order used a ClOrdID of today

Status: fixed, from the first day roll after the upgrade. The fix of adapter-1 had caused it.

Found by: a model tester.

Symptom: After a roll and an OUCH order of the account, a client resent yesterday's order "1", which was rejected.
Today's first "1" then got reason 6.

Cause: `possible_duplicate` precedes the check for stale requests, and only a stale rejection was stored for the
previous day.

Fix: A request that was first sent before the gateway's DayStartTime is stored for the previous day, whatever its
rejection. That time now survives a restart; see leads-14.md.

Test: `test_stale_resend_uses_no_client_order_id_after_an_ouch_order` fails without the fix. Its cases with a restart
fail without the recorded time.

Cost: None.
