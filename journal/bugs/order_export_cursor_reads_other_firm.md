# order_export_cursor_reads_other_firm: An edited export cursor showed another firm's orders

Status: fixed

Found by: a model tester.

Symptom: A firm's viewer got the orders of an account that had left the firm. `edited_cursor_shows_another_firms_orders`
is the same bug. A query that waited for a gateway likewise showed an account's state after its move.

Cause: The cursor supplied the sequence at which the firm's accounts were read. Other queries checked the firm only
before they read.

Fix: Each page selects the accounts at the stream's newest sequence, and checks them again once it has the events. A
query for one account or login is authorized again after its handler.
`login sessions` selects the firm's logins after the gateways have answered.

Test: `test_no_query_of_any_admin_node_has_an_account_that_has_left` and
`test_query_that_waits_for_a_gateway_shows_nothing_after_the_move`.

Cost: A firm operator's query takes two more round trips inside the cluster. See [request
outcomes](../request-outcomes.md).
