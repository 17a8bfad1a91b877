# references-1: a disconnected client's `cancel_orders` cancels another login's later orders

Status: open. It is part of the remainder of [sides-1](sides-1.md), and 0.3.0 has it too.

Found by: a model tester.

Symptom: A disconnected client called `cancel_orders`, and another login entered orders. The client canceled them when it
reconnected, or at a `move_to_gateway` after a failed `log_out`, even on a later day.

Cause: Both libraries discard a stored filter only after the report of a move or End of Session. A disconnected client gets neither.

Fix: None was tried. Storing a filter only during a takeover would spare these orders, but a client that takes the account
back from a standby would then leave the standby's orders open after a `cancel_orders` and a successful `log_out`.

Test: `test_mass_cancel_of_a_disconnected_client_spares_a_later_login`, an expected failure.

Cost: None.
