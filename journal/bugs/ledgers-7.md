# ledgers-7: history that only a slow replica retained was refused finally

Status: fixed.

Found by: a model tester.

Symptom: one replica had no retention limit and answered 100 ms late. A cursor client got HistoryUnavailable and none of
the five executions that this replica had.

Cause: after six attempts, which included those that had timed out, one replica's refusal was final. Chain walks,
account queries and exports shared that rule.

Fix: `RefusalTracker` makes a refusal final only once every replica has refused, or 1 s after the first final one.

Test: `TrimmedExecutionTest.WaitsForASlowReplicaThatRetainsMoreButNotForAStoppedOne` and
`TradeJournalTest.TrimmedRangeIsFinalOnlyOnceASlowReplicaHasAnswered`. Without the fix, neither gets the events.

Cost: while a sequencer replica is down, each refusal of removed history takes 1 s. History that only a replica has
which is silent for longer is still reported as unavailable.
