# checker-ignores-limits: the history checker passed orders that broke a limit

Status: fixed. It was a gap in the tests; closing it found no wrong approval.

Found by: a review of the promises against the checks.

Symptom: `kestrel bench` and `kestrel verify` reported no violation for an order above an account's, instrument's or position limit, in a restricted symbol or of a suspended firm,
or for credit above a firm's limit. Only the simulator's own models checked those, so no run of real processes did. No seed ran rule version 3 or its upgrade.

Cause: A history had neither the limits at genesis nor the sequence at which a gateway had approved an order.

Fix: An engine record has its stamp, which is exactly that sequence, and `LimitCheck` compares each acked order with the limits there. A position is the stream's trades before the
ack's time plus the session's open orders, so it does not depend on one client having every execution. `FirmCreditCheck` sums each firm's credit. `--old-rules` starts a seed under rule version 3, and upgrades half of the runs.

The first 2,000 such seeds found no new bug of the product. They reproduced two that version 4 fixes: an abandoned takeover of an earlier run, and [a kill behind a halted auction](kill_behind_halt_executes_canceled_orders.md),
so those seeds have no long auctions. One found a false violation: a displaced session's resend of a Replace added its order again, without the engine's record.

Test: `LimitScenario`, `test_orders_obey_limits_that_change_under_load`, `SimulationTest.OldRulesAndTheirUpgradePass`, `DisplacedSessionMayResendAReplaceThatHasLeftTheTable`, and the mutants of limits, which the check `history` must now catch alone.

Cost: History format 3, with 8 more bytes for each engine record. A limited account's ack costs the checker a scan of up to 256 orders.
