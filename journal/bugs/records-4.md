# records-4: a killed account's balance answer stopped advancing

Status: fixed.

Found by: a model tester.

Symptom: after a kill, a withdrawal and a day roll, the session reported the old Balance and the previous day's Filled,
with their old StreamSequence.

Cause: a gateway does not get a killed account's events, and it loaded no snapshot once one had every trade.

Fix: every kill probe loads a snapshot. A balance query waits up to 250 ms for one that was requested after its arrival.
If no account service replies, the answer is still exact at its older StreamSequence.

Test: `KilledLoginTest.BalanceFollowsAWithdrawalAndADayRoll` and
`KilledLoginTest.BalanceKeepsItsSequenceWhileTheAccountServicesAreUnreachable`.

Cost: one snapshot a second for each killed account with a session, and one more round trip for its balance query.
