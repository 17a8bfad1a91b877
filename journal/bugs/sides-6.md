# sides-6: an expired order's cancel was applied to a later order with the same id and terms

Status: fixed.

Found by: a model tester.

Symptom: Another login took an account, and on the next day entered an order with the id, symbol, side, price and ClOrdID of the
client's expired order. At `move_to_gateway` the client canceled or reduced it, or resolved its own order as open.

Cause: Both libraries identified a restated order by those fields alone.

Fix: They also compare the order reference of the Accepted or Replaced, which an engine never reuses. An unanswered order has
none, so once a grant shows another client, it matches no restated order. It is Unknown if one has its id and terms.

Test: `RecoveryTest.CancelAppliesOnlyToARestatedOrderWithTheSameReference`, `UnansweredOrderTest`,
`test_cancel_of_an_unanswered_order_spares_a_later_order_with_its_id_and_terms` and
`test_cancel_of_an_unanswered_order_applies_only_without_another_client`; without the fix the other order is canceled.

Cost: 8 bytes for each open order in a client. If the restated order was the client's own, it stays open, and `log_out` fails.
