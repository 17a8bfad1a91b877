# K15: a repeated day roll granted the day's credit again

Status: partly fixed

Found by: a model tester.

Symptom: A second run of `day end` and `day start` rolled another day and reset `filled`.

Cause: The requests did not say which day they meant.

Fix: Both take `--day-number`, which the sequencer checks, and which the console always passes. A `day start` with
neither that nor a chosen request id is refused within 12 hours of the last such one, if any account has `filled`.
A run after more than half a day
is the same request in the same state as the next day's, and counts as that.

A first fix refused the rerun's `day end` instead, which kept the market open. It also refused an emergency close within
12 hours of a roll, which released procedures rely on. Requiring `--day-number` would stop every existing job, and one
roll for each UTC date fails around midnight.

Open: An unnamed rerun expires the new day's orders, and after a trade leaves the market closed. No rule at the sequencer
can prevent the first: the rerun's `day end` and an emergency close are the same request in the same state. For the second,
an attempt let the repeated `day start` open the market without resetting `filled`. Scripts that roll twice within seconds
then ran, and no balance was granted twice. It was dropped, because a roll that was meant then exits with 0, and all day
each account has `filled` from trades that the day's export lacks. That is a wrong balance in place of an error.
`test_repeated_roll_without_day_numbers_leaves_the_market_open` in tests/cluster/test_request_ids.py is expected to fail.

Test: `test_repeated_roll_with_day_numbers_is_refused` and `test_repeated_roll_without_day_numbers_is_refused` in
tests/cluster/test_request_ids.py; the second fails on 452669b.
`SequencerTest.UnnamedDayStartIsRefusedOnlyNearTheLastUnnamedOne` has the limits of the window.

Cost: Three bytes of padding in `AdminRequest`, and an unused field of `MarketState`. Both are 0 in earlier logs, which
therefore replay unchanged. A program that rolls twice within 13 hours, with a trade between, must name the days.
An unnamed rerun still expires all orders. After a trade it also leaves the market closed, and a closed day cannot
reopen: the operator chooses between waiting and a named start, which grants the balances again.
