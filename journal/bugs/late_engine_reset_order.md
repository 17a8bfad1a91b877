# late_engine_reset_order: a drop copy's reset sent a late engine's new day before its previous day

Status: fixed

Found by: a model tester.

Symptom: An engine was down at the open. It returned, and the client lost those reports and reset its session. It got today's New, and then yesterday's Trade and Expired, which can name the same ClOrdID.

Cause: A reset holds the unacknowledged reports of the current run behind the repeat of the day. The late engine's previous day was among them, but left the repeat as soon as it had been read.

Fix: The repeat includes it until the client has acknowledged its last report.

Test: `test_reset_repeats_a_late_engines_previous_day_before_its_new_one`.

Cost: The previous day's stored orders stay until that acknowledgment.
