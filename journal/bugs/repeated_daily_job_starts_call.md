# repeated_daily_job_starts_call: the manual's daily jobs could not be repeated

Status: fixed

Found by: a model tester.

Symptom: A repeated 09:00 job put the open market into a call without an end. The 16:00 job could not be retried after its uncross.

Cause: The jobs had no request ids, so a second run was a new action.

Fix: Each command has an id with the day's number. A `market call` with a new id still starts a call at any time, which a reopening needs.

Test: `test_each_scheduled_job_of_a_day_can_be_repeated` runs the manual's lines.

Cost: None.
