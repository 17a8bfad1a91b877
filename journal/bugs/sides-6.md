# sides-6: an expired order's cancel was applied to a later order with the same id and terms

Status: partly fixed. An unanswered order has no reference, so only its id and terms identify it. The FIX adapter
stores none ([references-3](references-3.md)).

Found by: a model tester.

Symptom: Another login took an account, and on the next day entered an order with the id, symbol, side, price and ClOrdID of the
client's expired order. At `move_to_gateway` the client canceled or reduced it, or resolved its own order as open.

Cause: Both libraries identified a restated order by those fields alone.

Fix: They also compare the order reference of the Accepted or Replaced. An engine never reuses one, and every release restates it.

Test: `RecoveryTest.CancelAppliesOnlyToARestatedOrderWithTheSameReference` and
`test_cancel_applies_only_to_a_restated_order_with_the_same_reference`; without the fix the other order is canceled.
`test_cancel_of_an_unanswered_order_spares_a_later_order_with_its_id_and_terms` shows the remainder, as an expected failure.

Cost: 8 bytes for each open order in a client.
