# references-1: a disconnected client's `cancel_orders` cancels another login's later orders

Status: fixed.

Found by: a model tester.

Symptom: A disconnected client called `cancel_orders`, and another login entered orders. The client canceled them when it
reconnected, or at a `move_to_gateway` after a failed `log_out`, even on a later day.

Cause: Both libraries discard a stored filter only after the report of a move or End of Session. A disconnected client gets neither.

Fix: A reconnect no longer takes the account from another client, so a recovered client knows every order and stores no
filter. See [library-logins](../library-logins.md).

Test: `test_mass_cancel_of_a_disconnected_client_spares_a_later_login`, `test_mass_cancel_of_a_failover_spares_a_later_login`
and `OtherClientTest.MassCancelOfARecoveredClientSelectsOnlyItsOwnOrders`.

Cost: To cancel another client's orders, call `cancel_orders` after `move_to_gateway`.
