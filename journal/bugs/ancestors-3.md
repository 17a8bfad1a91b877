# ancestors-3: the runbook's order of lost actions can make a confirmed deposit fail

Status: fixed

Found by: a model tester.

Symptom: A deposit, a withdrawal and a deposit of 6 * 10^13 each are lost with a generation. Step 6.3 of "Starting a new
generation" gets `capacity_exceeded` for the second deposit. Unless it is repeated later, the balance ends too low.

Cause: A withdrawal needs a gateway, so since 49da42b the runbook repeated withdrawals last. The balance plus the lost
deposits could then exceed the maximum of 10^14, although it never did in the original order.

Fix: The runbook repeats all actions in their original order. The sequencer decides a killed account's withdrawal by
itself, so a kill around each withdrawal replaces the gateway.

Test: `test_runbook_repeats_deposits_whose_sum_exceeds_the_maximum_balance` in tests/cluster/test_lost_actions.py, which
failed with the earlier order.

Cost: A kill and a reinstatement for each lost withdrawal, instead of for each account with one.
