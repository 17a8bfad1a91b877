# quorums-4: a Mass Cancel after a confirmed reinstatement got `account_killed`

Status: fixed.

Found by: a model tester.

Symptom: for up to 1 s after a reinstatement, a session that had sent a Mass Cancel before got that reject for another.

Cause: that of [quorums-5](quorums-5.md). The request went to the engines of the killed orders, under the old epoch.

Fix: that of quorums-5. The account has no orders after the kill, so the gateway answers by itself.

Test: `MassCancelAnswerTest.IsNoRejectAfterAReinstatement`.

Cost: none.
