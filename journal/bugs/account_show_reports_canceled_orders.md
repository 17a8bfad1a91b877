# account_show_reports_canceled_orders: `account show` counts an order after its confirmed cancel

Status: fixed under rule version 4. Before it, an engine of 0.4.0 cannot say what it has sent to a gateway.

Found by: a model tester.

Symptom: While the owning gateway is cut off from the engines, `reserved` includes the order for up to 2.5 s.

Cause: The gateway's view must be current in the stream, but cancels reach it by the engines' channels.

Fix: The admin node first asks each engine, under a `ReadIndex`, how many messages it has sent to the gateway, and uses the view only once the
gateway has received them. Otherwise the engines supply the amounts. `account list`, `account top` and the firm queries do the same.
The first fix trusted a view against an engine that did not answer. Such a view now counts only if it has no order, or the account's engine set lacks that engine. Otherwise `reserved` is unknown.

Test: `test_account_has_no_reservation_after_a_confirmed_cancel`. `test_account_has_no_stale_reservation_while_its_engine_does_not_answer` and
`test_silent_engine_hides_no_reservation_that_it_cannot_have_released` cover a silent engine.

Cost: Two more round trips for each query, and 0.4 s while an engine or the gateway does not answer. While an engine is down, an account with open orders has a null
`reserved` and `available`, after 1.4 s. The query does not fail, because it must still show a pending kill.
