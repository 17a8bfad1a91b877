# Two kills around a login during a halted auction crashed every replica of the engine

Status: fixed.

Found by: a model tester of work that takes several steps.

Symptom: The replicas ended with SIGSEGV and no log line, and again at each restart.

Cause: That of [the corrupt restatement](kill_behind_halt_corrupts_restatement.md). Its walk of the free slots reached one that a
killed account had reused, and sent to that account's owner, which is no gateway.

Fix: Under rule version 4, the walk cannot happen. A log of version 3 must repeat it, because the gateway has confirmed its output, so
it skips a slot whose account has no owner. The session of that restatement was already wrong under 0.4.0, and must log in again.

Test: `test_log_that_crashes_release_040_opens` with a cluster that 0.4.0 wrote, and `PendingWorkTest`.

Cost: One branch for each restated order.
