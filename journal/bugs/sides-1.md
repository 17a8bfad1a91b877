# sides-1: a Mass Cancel from before End of Session canceled the other login's later orders

Status: partly fixed. A `cancel_orders` during a takeover, which is the first login or the return of a lost account, still
selects the orders of a login that interrupts that takeover. So does one of a client that gets no report of the other login
([references-1](references-1.md)).

Found by: a model tester.

Symptom: A client called `cancel_orders` during a recovery, and another login took the account and entered orders. At
`move_to_gateway`, even on a later day, the client canceled them.

Cause: The fix of [exclusions-1](exclusions-1.md) discarded the filters only of accounts with a report of a move.

Fix: A filter serves only to select orders that the client does not know. When `move_to_gateway` takes an account from
another login, after a report or End of Session, it discards each filter except those that were submitted during a takeover.
Discarding these too, as exclusions-1 did, leaves the inherited orders open while `log_out` succeeds. Without a completed
restatement the client cannot tell them from later orders, so it cancels both. A stop by `log_out` or by rejected
credentials shows no other login, and discards nothing.

Test: `EndedRecoveryTest.MassCancelSelectsOnlyTheKnownOrders`, `MovedAccountTest` and
`test_mass_cancel_before_end_of_session_selects_only_the_known_orders` fail without the fix.
`test_mass_cancel_of_a_first_login_spares_a_later_login` shows the remainder, as an expected failure.

Cost: None known.
