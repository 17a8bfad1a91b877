# K15: a repeated day roll granted the day's credit again

Status: fixed

Found by: a model tester.

Symptom: A second run of `day end` and `day start` rolled another day and reset `filled`.

Cause: The requests did not say which day they meant.

Fix: Both take `--day-number`, which the sequencer checks, and which the console always passes. A `day end` with neither
that nor a chosen request id is refused within 12 hours of the last such one. The market then stays open, so the
rerun's `day start` is refused too. A run after more than half a day is the same request in the same state as the next
day's, and counts as that.

Three other rules were rejected. Requiring `--day-number` stops every existing job. One roll for each UTC date fails
around midnight. A minimum length of a day refuses the scheduled close after an emergency close and start.

Test: `test_repeated_roll_with_day_numbers_is_refused` and `test_repeated_roll_without_day_numbers_is_refused` in
tests/cluster/test_request_ids.py; the second fails on 452669b.
`SequencerTest.UnnamedDayEndIsRefusedOnlyNearTheLastUnnamedOne` has the limits of the window.

Cost: Three bytes of padding in `AdminRequest`, and an unused field of `MarketState`. Both are 0 in earlier logs, which
therefore replay unchanged. A market that ends two days within 13 hours must name them.
