# set_balance_counts_fill_twice: `set-balance` counts an order twice in the firm's credit

Status: fixed

Found by: a model tester.

Symptom: If the order fills before the last engine answers, the credit has it as open and as filled, until the command
is repeated or the day starts.

Cause: `on_usage_report` adds the fills at the last report to the open amounts of the earlier ones.

Fix: An engine's trades and its report share a channel. Under rule version 4, the measurement excludes each trade that follows its engine's report.

Test: `test_lowered_balance_retains_a_filled_order_once`.

Cost: One branch for each run of trades, and two lookups for each trade while a measurement is open.
