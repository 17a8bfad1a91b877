# A break cancels the orders of a net account that was never above its balance

Status: fixed under rule version 4. A regression of the fix of [break-exceeds-limit](break-exceeds-limit.md).

Found by: a model tester.

Symptom: One engine gets a break 400 ms later than another. In between, a net account moves a sell of 66% of its balance from the earlier engine to the later one. The sell is canceled with `S`.

Cause: `BreakChecks` summed counters that the engines had reported at different times, so it counted the sell twice.

Fix: A sum above the balance now only starts [a watch](../trade-breaks.md#an-exposure-of-one-instant), which cancels if the side was above the balance at one instant.

Test: `test_break_keeps_the_order_that_a_net_account_moves_between_engines` in tests/cluster/test_limits_after_breaks.py, `BreakCheckTest`, and the mutant `keep_net_orders_after_break`.

Cost: Two more round trips to the engines before such a cancel, and one branch for each order at the engine. With the position's branch, `match_requests/standard/batch:20` took 130, 159 and 163 ns before, and 164, 119 and 96 ns after,
in alternating runs at a load of 100. That noise hides any difference.
