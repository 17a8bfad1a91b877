# K15: a repeated day roll granted the day's credit again

Status: partly fixed

Found by: a model tester.

Symptom: A second run of `day end` and `day start` rolled another day and reset `filled`.

Cause: The requests did not say which day they meant.

Fix: Both take `--day-number`, which the sequencer checks. Without it or a fixed request id, a rerun is
identical to the next roll, which is valid at any time; requiring the option would break every existing job.

Test: `test_repeated_roll_with_day_numbers_is_refused` in tests/cluster/test_request_ids.py.
`test_repeated_roll_without_day_numbers_is_refused` is expected to fail.

Cost: One byte of padding in `AdminRequest`.
