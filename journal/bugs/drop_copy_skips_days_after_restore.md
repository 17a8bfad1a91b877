# drop_copy_skips_days_after_restore: After a restore, the drop copy skipped trades and kept voided ones without News

Status: fixed

Found by: a model tester.

Symptom: A client that reconnected after the next `day start` got neither the restored day's trades nor a notice.

Cause: The session restarted at its stored day, or the current one. Only the days through a generation's first have a
`gap` row.

Fix: The session stores its generation, and `day show` names the day in which the current one began. After a change, the
session continues from that day, or from its own if that is earlier.

Test: `test_restore_of_an_earlier_day_is_reported_and_skips_no_event`.

Cost: One more request for each day's first page.
