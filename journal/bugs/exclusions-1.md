# exclusions-1: a rejected Mass Cancel canceled another login's orders at a later `move_to_gateway`

Status: fixed. A Mass Cancel that precedes the report of the move, or that a disconnected client accepts, still leaves
pending cancels for the orders that the client knew. [sides-1](sides-1.md) covers End of Session and an incomplete takeover.

Found by: a model tester.

Symptom: After a failover, a client called `cancel_orders` for a moved account, and got `stale_epoch`. When it took the
account back, even on a later day, it canceled the orders that the other login had entered since.

Cause: Both libraries store the filter of a Mass Cancel until a fenced recovery, and apply it to every restated order.
The fix of [initiators-4](initiators-4.md) lets an account stay without a fence for any time.

Fix: A Mass Cancel that is sent after the report of the move selects no order, and the takeover discards the other
filters of such an account. Until then both count as pending, so that `log_out` reports the failure
([logout-after-move](logout-after-move.md)).

Test: `RefusedAccountTest.MoveAppliesOnlyLaterMassCancelsToUnknownOrders`,
`RejectedMassCancelIsPendingUntilTheMoveAndCancelsNothing` and `test_rejected_mass_cancel_cancels_no_order_after_a_move`;
without the fix each cancels an order.

Cost: To cancel all of a moved account's orders, call `cancel_orders` once the account is back.
