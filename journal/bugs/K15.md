# K15: a repeated day roll granted the day's credit again

Status: fixed

Found by: a model tester.

Symptom: A second run of `day end` and `day start` rolled another day and reset `filled`.

Cause: The requests did not say which day they meant.

Fix: The admin nodes refuse both commands without `--day-number`, which the sequencer checks. `day end --current` is the
emergency close.

Three earlier attempts kept the unnamed commands, so that existing jobs ran unchanged. None could work, because a rerun
and the next day's roll are the same request in the same state:

- Refusing the rerun's `day end` also refused an emergency close.
- Refusing an unnamed `day start` within 12 hours of the last, as 0.3.0 and 0.3.1 do, let the rerun expire all orders and
  leave the market closed. The sequencer keeps that rule only to replay their logs.
- Letting the repeated `day start` open the market without resetting `filled` gave a wrong balance for a roll that was meant.

Test: `test_repeated_roll_with_day_numbers_is_refused` and `test_roll_without_day_numbers_changes_nothing` in
tests/cluster/test_request_ids.py; the second fails on 1d88627.

Cost: Every scheduled roll needs the option, and a calendar.
