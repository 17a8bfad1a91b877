# account_show_reports_canceled_orders: `account show` counts an order after its confirmed cancel

Status: fixed under rule version 4 while the engines answer. Otherwise `reserved` can still be too high.

Found by: a model tester.

Symptom: While the owning gateway is cut off from the engines, `reserved` includes the order for up to 2.5 s.

Cause: The gateway's view must be current in the stream, but cancels reach it by the engines' channels.

Fix: The admin node first asks each engine, under a `ReadIndex`, how many messages it has sent to the gateway, and uses the view only once the
gateway has received them. Otherwise the engines supply the amounts. `account list`, `account top` and the firm queries do the same.

Test: `test_account_has_no_reservation_after_a_confirmed_cancel`. `test_account_has_no_stale_reservation_while_its_engine_does_not_answer` is an expected failure.

Cost: Two more round trips for each query, and 0.4 s while an engine or the gateway does not answer. A view is not checked against an engine that
does not answer, or before rule version 4; it can then overstate the use.
