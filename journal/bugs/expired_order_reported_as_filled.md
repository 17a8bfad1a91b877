# expired_order_reported_as_filled: An order that expired during a failover was reported as Filled or Canceled

Status: fixed

Found by: a model tester.

Symptom: The day ended while both gateways were down. The client then lowered one order to its CumQty and canceled
another. It got Replaced with OrdStatus Filled, and Canceled, although no engine saw either request.

Cause: A gateway restates no closed order, and the recovery assumed that a pending request had closed it.

Fix: The tracker knows which cancels it could not send, and stores which ones an engine confirms after the connection
has ended. Once the day has ended, an order is Expired if no cancel was sent, Canceled if one was confirmed, and
otherwise Done for Day.

Test: `test_order_that_expires_before_its_cancel_is_sent_is_expired` and
`test_cancel_before_the_day_ends_is_reported_only_if_it_was_confirmed`.

Cost: A cancel whose answer a crash loses is reported as Done for Day if the next logon follows the close. So is an
unsent one after a reconnect.
