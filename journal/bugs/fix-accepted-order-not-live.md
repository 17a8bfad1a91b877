# fix-accepted-order-not-live: An order that was live is reported as Rejected if its answer is lost and it then closes unfilled

Status: open

Found by: a model tester.

Symptom: Orders that the drop copy showed as New and Expired got Rejected with `not_live_after_reconnect` in their
session. Likewise, a session does not learn of an unanswered replace whose order then closes, and shows as Expired an
order that the desk canceled while it was away. No execution is missing.

Cause: A gateway restates only open orders and executions. The adapter has no operator's token, so it cannot read the
order record.

Fix: None. An engine would have to keep the outcomes of closed orders for a fence.

Test: `test_accepted_order_whose_answer_is_lost_is_not_reported_as_rejected` is an expected failure.

Cost: None.
