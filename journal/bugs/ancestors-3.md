# ancestors-3: the runbook's order of lost actions can make a confirmed deposit fail

Status: open

Found by: a model tester.

Symptom: A deposit, a withdrawal and a deposit of 6 * 10^13 each are lost with a generation. Step 6.3 of "Starting a new
generation" gets `capacity_exceeded` for the second deposit. Unless it is repeated later, the balance ends too low.

Cause: A withdrawal needs a gateway, so since 49da42b the runbook repeats withdrawals last. The balance plus the lost
deposits can then exceed the maximum of 10^14, although it never did in the original order.

Fix: None was tried. The runbook states the limit, and says to repeat the refused deposit among the withdrawals.
That takes a new request id, because the original one keeps the refusal.

Test: `test_runbook_repeats_deposits_whose_sum_exceeds_the_maximum_balance` is expected to fail.

Cost: None.
