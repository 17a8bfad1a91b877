# set_balance_counts_fill_twice: `set-balance` counts an order twice in the firm's credit

Status: open

Found by: a model tester.

Symptom: If the order fills before the last engine answers, the credit has it as open and as filled, until the command
is repeated or the day starts.

Cause: `on_usage_report` adds the fills at the last report to the open amounts of the earlier ones.

Fix: Not attempted. The use has to come from the engines' counters alone, under a new rule. The error overstates the
credit.

Test: `test_lowered_balance_retains_a_filled_order_once`, which is expected to fail.
