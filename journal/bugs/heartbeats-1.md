# heartbeats-1: a fast FIX Logon kept the orders of cancel on disconnect while another engine was down

Status: fixed

Found by: a model tester.

Symptom: As in [brokers-1](brokers-1.md), but engine 1 had no quorum. The order at engine 0 stayed open, and executed.

Cause: The adapter canceled at the end marker, which has PriorEpoch but waits for every engine.

Fix: If the marker is missing 500 ms after the last restated order ([overdue-1](overdue-1.md)), the adapter follows the client library's rule: it cancels
the order unless a gateway has reported that another session took the account. That report is a row of `deferred_messages`.

Test: `test_next_logon_completes_cancel_on_disconnect_while_an_engine_is_down` fails without the fix.
`test_overdue_end_marker_spares_the_orders_that_no_disconnect_cancels` shows that other orders stay open.

Cost: The order can execute during those 500 ms. Without the marker, the adapter does not see a takeover that followed the end
of its connection, and cancels the stored orders that the other client had taken. Sending PriorEpoch earlier would
change the protocol, and was not tried.
