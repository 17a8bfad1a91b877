# library-foreign-execution: both client libraries resolved an order with another order's execution

Status: fixed. fix-2 is the same mistake in the FIX adapter.

Found by: a model tester.

Symptom: A buy of 10 that never executed was resolved as Executed with the quantity 500. The execution was another
client's sell of another symbol, with the same UserRefNum.

Cause: The libraries compared only the UserRefNum and CurrentDay. A lost request, two day rolls, a restore or a new
generation frees the number.

Fix: They also compare side, symbol, price, quantity, day and generation. If all fit, but the number can have been
reused and the epochs allow another login before the execution, the order is resolved as Unknown. Unlike the adapter,
they do not count their own interrupted logins: one that took no epoch would hide another client's.

Test: `test_lost_order_does_not_get_another_clients_execution`, which fails without the fix, `ExecutionAttributionTest`
and clients/python/tests/test_execution_attribution.py. The simulator now checks each resolution's executed quantity.

Cost: Unknown can occur with the outcome Complete, also without another client. In 150 simulated seeds, it was the
result for 11 of 104 unanswered orders that had executed and closed. The execution itself is always delivered.
