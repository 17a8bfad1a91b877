# renewals-2: `IFEPOCH` with the epoch of a kill is rejected at the same gateway

Status: open. It is what remains of [departures-4](departures-4.md).

Found by: a model tester of the login fixes.

Symptom: A client reads its Epoch during a kill and disconnects. `IFEPOCH` with it gets Login Rejected `S` at that
gateway, and succeeds at another.

Cause: The query reports the kill's epoch, and the gateway compares with its session's.

Fix: None was tried.

Test: `test_conditional_login_accepts_the_epoch_of_a_kill`, as an expected failure.

Cost: None.
