# shed-after-drain: the C++ library refused orders for up to 250 ms after its backlog had drained

Status: fixed. No release had it.

Found by: the simulator, at seed 11398 of a sweep of 30,000.

Symptom: After a stalled connection had recovered, and every request had its answer, `enter_order` returned `kBackPressure`.

Cause: `OutputDelayMonitor` kept its verdict until its next sample.

Fix: While the output is late, each read checks whether it has drained.

Test: `RequestTest.ShedsOrdersButNoCancelWhileOutputIsLate`.

Cost: One system call for each read, only while orders are refused.
