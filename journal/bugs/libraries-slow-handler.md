# libraries-slow-handler: a slow application was disconnected during a burst of executions

Status: fixed. The larger reads of leads-23 had caused it.

Found by: a model tester.

Symptom: With a handler of 1 ms and 20,000 executions at once, the client sent no heartbeat for over 15 s, and cancel on
disconnect removed its orders.

Cause: One poll read and delivered up to 4 MiB before it ran the timers.

Fix: C++ runs its timers and writes after each 64 KiB. Python doubles its batch only while the application returns
within 2 s, and otherwise reads 64 KiB.

Test: `ClientTest.WritesBetweenTheReadsOfALargeBatch` and `test_reads_grow_only_while_the_application_polls_often`;
without the fix nothing is written, and the first batch has 4 MiB.

Cost: A Python client needs six polls to reach the full batch size.
