# risk-3: an order that fitted after a self-trade cancel got `insufficient_balance`

Status: fixed.

Found by: a model tester of exposure, fencing and matching.

Symptom: With `cancel_oldest`, a sell that canceled the account's resting buy did not fund the next order of the same
write.

Cause: A request's possible release was bounded by its own reservation.

Fix: An unanswered taker with `cancel_oldest` has no bound, like a Mass Cancel. Any unanswered taker may also fill the
account's own orders, so `open_order_limit` waits for it.

Test: `RequestOrderTest.OrderWaitsForASelfTradeCancel`; without the fix the order was rejected.

Cost: Such an account's refusals wait for its unanswered orders.
