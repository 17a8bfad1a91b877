# fix-slow-reader-reduction: a slow FIX reader's size reduction left too much open

Status: fixed

Found by: a model tester, by reading.

Symptom: An order of 10 was reduced to 4 while an execution of 4 was in transit. Another 4 stayed in the book for as
long as the client did not read its backlog of reports.

Cause: The adapter repeated the Cancel only when it reported the execution, except in a recovery or after a close.

Fix: It always repeats the Cancel when it reads the execution.

Test: `test_size_reduction_of_a_slow_reader_counts_an_execution_that_overtakes_it` fails without the fix.

Cost: One indexed query per read from a gateway that has executions, and one per execution while a cancel is pending.
