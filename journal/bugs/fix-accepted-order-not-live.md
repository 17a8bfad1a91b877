# fix-accepted-order-not-live: An order that was live is reported as Rejected if its answer is lost and it then closes unfilled

Status: fixed for an unanswered order; open for an unanswered replace, and for a cancel by the desk

Found by: a model tester.

Symptom: Orders that the drop copy showed as New and Expired got Rejected with `not_live_after_reconnect` in their
session. Likewise, a session does not learn of an unanswered replace whose order then closes, and shows as Expired an
order that the desk canceled while it was away. No execution is missing.

Cause: A gateway restates only open orders and executions. The adapter has no operator's token, so it cannot read the
order record.

Fix: Such an order is Rejected only if the end marker, of its own day and generation, shows that no engine has logged its UserRefNum or a later one,
or if another order of that day has the number. Otherwise it is Done for Day, which says only that it is not working. For the other two cases an engine would have to keep the outcomes of closed
orders for a fence; both are reported as closed, with the right executed quantity and `not_live_after_reconnect`.

Test: `test_accepted_order_whose_answer_is_lost_is_not_reported_as_rejected`, for a close, a roll and a cancel by the desk.
`test_order_that_the_desk_canceled_is_not_reported_as_expired` and `test_applied_replace_whose_answer_is_lost_is_not_refused` are expected failures.

Cost: An order that reached no engine is Done for Day instead of Rejected if a later one did, if its day has passed, or if an earlier schema stored it without a generation.
