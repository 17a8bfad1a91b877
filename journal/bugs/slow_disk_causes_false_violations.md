# The checker reported orders and trades as lost while they waited for a slow disk

Status: fixed.

Found by: a model tester.

Symptom: A surge run had 6.4 million violations, although the exports had every order and execution.

Cause: The checker reads the replicas' files, and gave up after 5 s without a new record. It never compared the files
with the commit positions.

Fix: It reads each log through the position that its replicas report. A log whose files stay behind for 30 s is a source
error. Once a replica reports that its files have everything, a missing record is a violation as before.

Test: `Scenario.FeederWaitsForCommittedRecordsThatAreNotStoredYet`, `FeederReportsALogThatStaysBehindAsASourceError` and
`FeederReportsALossIfTheFilesShouldHaveEveryCommit`.

Cost: One status request for each replica at the end of a run.
