# risk-6: a withdrawal after a confirmed `cancel-orders` or `day end` got `insufficient_balance`

Status: fixed. desk-23 is the same bug.

Found by: model testers of exposure and of the risk desk.

Symptom: The refusal was final for its request id, although no order was open.

Cause: The gateway waited only for the releases of its own requests. Those of the risk desk's cancels could still be in
transit.

Fix: Before it refuses for reserved funds, the gateway sends a request without effect to each engine at which the
account has orders. The answers follow all earlier releases, whatever caused them. Without them the outcome is
`unavailable` after `login_timeout`.

Test: `WithdrawalTest.WaitsForTheReleasesOfAConfirmedMassCancel`; without the fix the withdrawal was refused.

Cost: Such a refusal takes one more round trip, and needs those engines.
