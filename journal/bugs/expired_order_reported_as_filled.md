# expired_order_reported_as_filled: An order that expired during a failover was reported as Filled or Canceled

Status: fixed

Found by: a model tester.

Symptom: The day ended while both gateways were down. The client then lowered one order to its CumQty and canceled
another. It got Replaced with OrdStatus Filled, and Canceled, although no engine saw either request. Conversely, an
order that cancel on disconnect had canceled was Expired at a logon after the close.

Cause: A gateway restates no closed order, and the recovery assumed that a pending request, or else the close, had
closed it.

Fix: The tracker knows which cancels it could not send, and stores which ones an engine confirms after the connection
has ended. Once the day has ended, an order is Canceled if its cancel was confirmed, Done for Day if one was sent or the
login has cancel on disconnect, and otherwise Expired.

Test: `test_order_that_expires_before_its_cancel_is_sent_is_expired`,
`test_cancel_before_the_day_ends_is_reported_only_if_it_was_confirmed` and
`test_order_that_a_disconnect_may_have_canceled_is_not_expired`. `test_stored_requests_in_flight_are_each_answered`
expected the guess.

Cost: A cancel whose answer a crash loses is reported as Done for Day if the next logon follows the close. So is an
unsent one after a reconnect.
