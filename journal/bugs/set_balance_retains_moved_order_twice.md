# `set-balance` counts an order twice that moves between engines

Status: fixed under rule version 4. 0.4.0 has it too.

Found by: a model tester.

Symptom: A balance falls from 200,000 to 100,000 while one engine gets the command 400 ms late. The account moves its only order, of 60,000, to that engine. Its credit is then 120,000, and the firm's next increase gets `firm_limit_exceeded`.

Cause: `RetainedCredits` summed reports of different times, as in [break_cancels_net_orders_that_fit](break_cancels_net_orders_that_fit.md).

Fix: If that sum retains credit for open orders, `UsageWatches` repeats the measurement with [the engines' lowest counters](../trade-breaks.md#an-exposure-of-one-instant), and the command waits for it.
An import waits only for its last row's; the credit of the others falls two round trips later. The break of a net account's trade keeps its first sum, which is at most the trade's value too high.

Test: `test_lowered_balance_retains_nothing_for_an_order_that_moves_between_engines`. The simulator checks that no use exceeds a credit.

Cost: Two more round trips to the engines, for an account whose open orders seem to exceed its new balance.
