# absent_drop_copy: after a whole day's absence, a drop copy waits for an engine that is down

Status: open. No report is lost or wrong

Found by: a model tester.

Symptom: A client logs out on day 2 and returns on day 4, while one engine is down. It gets no report of day 4 until that engine returns.

Cause: `make_next_day_cursor` lets an unavailable engine trail by one day only. The export's cursor has one flag for that, and the drop copy has one translator and one stored position for it.

Fix: None was tried. It needs each engine's day in the cursor and the page's header, and a translator for each day that is behind.

Test: `test_engine_that_is_down_delays_no_other_after_a_whole_days_absence` is expected to fail.

Cost: None.
