# A kill behind a halted auction executed orders that a Mass Cancel had canceled

Status: fixed under rule version 4.

Found by: a model tester of work that takes several steps.

Symptom: 2,000 of 30,000 orders executed after the engine had applied their Mass Cancel.

Cause and fix: Those of [the corrupt restatement](kill_behind_halt_corrupts_restatement.md). The cross was priced and executed
while the paged cancel was pending.

Test: `HaltedAuctionTest`, under both rule versions, and `PendingWorkTest`.

Cost: None beyond that fix.
