# fix-stale-resend: the previous day's resent order used a ClOrdID of today

Status: partly fixed. The fix of adapter-1 had caused it. It remains if the gateway has restarted since the day began:
the request may then be of today, and live. leads-14 has the same cause.

Found by: a model tester.

Symptom: After a roll and an OUCH order of the account, a client resent yesterday's order "1", which was rejected.
Today's first "1" then got reason 6.

Cause: `possible_duplicate` precedes the check for stale requests, and only a stale rejection was stored for the
previous day.

Fix: A request that was first sent before a gateway saw the day start is stored for the previous day, whatever its
rejection.

Test: `test_stale_resend_uses_no_client_order_id_after_an_ouch_order` fails without the fix. Its case with a gateway
restart is expected to fail.

Cost: None.
