# fix-accepted-order-not-live: FIX guessed the outcome of an order that closed while it was disconnected

Status: partly fixed. No report is false, but an order that expires while its session is disconnected is never reported as Expired, which is a weaker promise

Found by: a model tester.

Symptom: Orders that the drop copy showed as New and Expired got Rejected with `not_live_after_reconnect` in their
session. Likewise, an applied replace or cancel whose answer was lost got an OrderCancelReject, and an order that the desk
had canceled was Expired. No execution was missing.

Cause: A gateway restates only open orders and executions, and the adapter reported the likeliest outcome for the rest.

Fix: The adapter claims only what the end marker proves. An order is Rejected, and a replace refused, only if no engine has logged its UserRefNum. A cancel is refused only if it
was never sent. An order is Canceled only if its day is open or its cancel was confirmed. Anything else is Done for Day, which says only that the order is not working, and has the ClOrdID of a request that may have been applied.

The exact outcome is in the order record, but the trading adapter has no operator's token and needs no admin node. An engine cannot know which answers were lost, so it would have to keep every closed order of the day.

Test: `test_accepted_order_whose_answer_is_lost_is_not_reported_as_rejected`, `test_order_that_the_desk_canceled_is_not_reported_as_expired` and
`test_applied_replace_whose_answer_is_lost_is_not_refused`. `test_order_that_expires_while_its_session_is_disconnected_is_expired` is expected to fail.

Cost: An order that expires while its session is disconnected is Done for Day instead of Expired. So is one that reached no engine, if a later one did or its day has passed.
