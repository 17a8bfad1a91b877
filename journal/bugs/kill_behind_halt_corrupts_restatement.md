# A kill behind a halted auction corrupted a paged restatement

Status: fixed under rule version 4. A cluster that has yet to activate it keeps the fault, because its replicas may run 0.4.0.

Found by: a model tester of the risk check.

Symptom: A login got 1,999 orders of quantity 0, none of its 28,000 open ones, and none of its 2,000 executions.

Cause: No job may exist during a cross, and each caller had to finish the jobs itself. The kill of an account or a firm, which
completes a halted auction, did not. The cross then freed the order at the restatement's cursor.

Fix: The `Auctioneer` finishes the jobs before any cross, and asserts that when it starts one. `BookJobs` asserts that none is added
during one. Logs of rule version 3 keep their order: their trades have been sequenced, and their gateways have confirmed that output.

The same test showed that a trade break measured an account's use without its pending paged cancel, which retained too much of the
firm's credit. A break now finishes that account's jobs first, as a change of the balance does.

Test: `PendingWorkTest` sends bursts of every command between the entries of auctions and jobs, with random step sizes, and compares
the result with an engine without jobs. With the engine of 0.4.0, 37 of its 40 seeds fail or abort. With the fix, 4,000 pass.

Cost: None on the order path. Such a kill also waits for the rest of the jobs.
