# renewals-2: `IFEPOCH` with the epoch of a kill was rejected at the same gateway

Status: fixed. It was what remained of [departures-4](departures-4.md).

Found by: a model tester of the login fixes.

Symptom: A client read its Epoch during a kill and disconnected. `IFEPOCH` with it got Login Rejected `S` at that
gateway, and succeeded at another.

Cause: The query reports the kill's epoch, and the gateway compared with its session's.

Fix: The gateway accepts every epoch through that of the ledger, which the query reports.

Test: `test_conditional_login_accepts_the_epoch_of_a_kill` and
`LoginOrderTest.ConditionalLoginAcceptsTheEpochOfAKillButNoLaterOne` fail without the fix.

Cost: None.
