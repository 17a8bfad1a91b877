# fix_mass_cancel_forgets_unrestated_orders: A reconnect dropped a confirmed FIX mass cancel

Status: fixed

Found by: a model tester.

Symptom: An engine was down at the Logon, and had an order that the adapter had not stored. The client's mass cancel was
confirmed. After a reconnect, the order was restated as New and stayed open.

Cause: The filter for the orders that were yet to be restated was only in the connection's memory.

Fix: The filters are stored with the login until its orders are current. A new connection also hands them to the client
library, which cancels each order as its engine restates it. They are dropped once another client has had the account,
because they could select its later orders.

Test: `test_mass_cancel_of_an_unrestated_order_survives_a_reconnect`, and
`test_stored_mass_cancel_spares_a_later_order_of_another_client` for the limit.

Cost: None.
