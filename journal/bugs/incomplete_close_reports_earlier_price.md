# A close without an auction was reported with an earlier day's closing price

Status: fixed.

Found by: two model testers. The second script is `day_end_in_call_reports_old_price`.

Symptom: After `day end` during a call, OUCH and FIX reported the state closed with the previous day's closing price.

Cause: The gateway ignored the day of the closing price.

Fix: It reports a price only if that is of the current day. OUCH otherwise has 0, and FIX no LastPx.

Test: `test_day_end_in_a_call_reports_no_earlier_closing_price`.

Cost: None.
