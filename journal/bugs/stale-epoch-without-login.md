# stale-epoch-without-login: orders got `stale_epoch` although nobody else had logged in

Status: fixed.

Found by: a model tester's audit, once with 42 orders; the same audit repeated it with 80.

Symptom: After a gateway pause of 11 s, the orders that its client had sent meanwhile were told that another session
owned the account.

Cause: A withdrawal had taken the account at another gateway, as in history-5, and every request of a moved account got
that code. The first record was not kept, so that it had the same cause is an inference.

Fix: If the account may have been taken for a withdrawal, they get `unavailable` before the session closes.

Test: `WithdrawalTest.ThatTakesTheAccountOfALiveSessionGivesItsOrdersNoStaleEpoch`; without the fix the order got
`stale_epoch`.

Cost: None.
