# resends-1: a FIX size reduction subtracted the executions of another account

Status: fixed

Found by: a model tester.

Symptom: A login had two accounts, each with an order of the same UserRefNum. A reduction during a recovery left too
little open, by the executed quantity of the other account's order.

Cause: The adapter counts a recovery's executions from the raw OUCH reports, and did not check their UserRefIdx.

Fix: It ignores every raw report of another account.

Test: `test_size_reduction_ignores_the_executions_of_the_logins_other_account` fails without the fix.

Cost: None.
