# connectors-1: after a restore or a new generation, a kept fill got no FIX Trade

Status: fixed.

Found by: a model tester.

Symptom: a FIX order filled while its client was logged out. After a day roll and a new generation, the client got the
News `unknown_execution`, and Done for Day with CumQty 0. The fix of stream-9 caused this; 22a83c2 reports the Trade.

Cause: the replay of an earlier generation began at the first missed report, and so never read the grant before it. The
execution had no AccountEpoch, and the adapter had to assume that another login preceded it.

Fix: the genesis keeps the account's last epoch beside each execution total, and the backward walk starts from it.
Reading on to the grant would fail once retention has removed it. A walk that ends at a missing event now keeps the
epochs of the reports that it has found.

Test: `TrimmedExecutionTest.ReportOfAnEarlierGenerationHasItsEpochWithoutItsGrant`, and
`test_missed_execution_of_an_earlier_day_and_generation_is_a_trade`.

Cost: 8 more bytes for each total in genesis format 5, which no release has written.
