# links-7: an upgrade from 0.1.0 on a later trading day expired every open FIX order

Status: fixed. The fix of leads-11 had caused it.

Found by: a model tester.

Symptom: Live orders got Expired and were restated as `OUCH-N`, and missed fills became `unknown_execution`.

Cause: For a login without a stored day, any DayStartTime counted as a roll, even one before its orders. A restarting
gateway also reported the time at which it read an old roll.

Fix: Such a roll counts only if it follows the login's last stored message. A gateway records no time for a roll that it
reads before its first join.

Test: `test_roll_before_the_stored_orders_does_not_end_their_day`; both cases fail without the fix.

Cost: None known.
