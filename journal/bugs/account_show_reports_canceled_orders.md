# account_show_reports_canceled_orders: `account show` counts an order after its confirmed cancel

Status: open

Found by: a model tester.

Symptom: While the owning gateway is cut off from the engines, `reserved` includes the order for up to 2.5 s.

Cause: The gateway's view must be current in the stream, but cancels reach it by the engines' channels.

Fix: Not attempted. The view needs a read barrier for each engine, which its reply has no fields for. The error
overstates the use.

Test: `test_account_has_no_reservation_after_a_confirmed_cancel`, which is expected to fail.
