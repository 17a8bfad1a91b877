# A break cancels orders that are far below a position limit

Status: open. A regression of the fix of [break-exceeds-limit](break-exceeds-limit.md), under rule version 4.

Found by: a model tester.

Symptom: An account with `--max-short 1000000` rests a sell of 1 share, and does not trade. Its buys are broken concurrently, or it has a login or a deposit during one break. The sell is canceled with `S`.
Serial breaks of an account without other events keep it.

Cause: `compute_max_open_quantity` treats the position that the admin node read as unknown after any event of the account, and `MassCanceler::cancel_after_break` after any later break.

Fix: None was attempted. Both checks need the account's newest execution that is not a break, and the sequencer needs the quantities of the breaks since the read. Neither group keeps these.
Without the two checks, an order could stay above the limit.

Test: `test_deposit_during_a_break_keeps_the_orders_below_a_position_limit` in tests/cluster/test_limits_after_breaks.py, expected to fail. No test has the concurrent breaks.
