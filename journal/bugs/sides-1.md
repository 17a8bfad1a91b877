# sides-1: a Mass Cancel from before End of Session canceled the other login's later orders

Status: fixed.

Found by: a model tester.

Symptom: A client called `cancel_orders` during a recovery, and another login took the account and entered orders. At
`move_to_gateway`, even on a later day, the client canceled them.

Cause: The fix of [exclusions-1](exclusions-1.md) discarded the filters only of accounts with a report of a move.

Fix: A filter serves only to select orders that the client does not know, so it is stored only during a takeover. If a later
grant shows another client, the filter is dropped and the next `log_out` fails. Two earlier fixes had no grant to go by:
dropping the filter let `log_out` succeed with inherited orders open, and keeping it canceled the later orders.

Test: `test_mass_cancel_of_a_first_login_spares_a_later_login`, `test_mass_cancel_of_an_interrupted_takeover_spares_a_later_login`
and `OtherClientTest.MassCancelOfAnInterruptedTakeoverIsDroppedAndFailsOneLogout`; if the filter is kept, order 50 is canceled.

Cost: The application repeats `cancel_orders` after such a `log_out`.
