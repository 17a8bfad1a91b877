# ancestors-1: stopping the FIX adapter rejects a held, resent mass cancel

Status: fixed

Found by: a model tester.

Symptom: A client logs on while an engine is unavailable, and resends a lost mass cancel. SIGTERM follows within the 5 s
wait. The mass cancel is rejected with `possible_duplicate`, which the client learns only by a resend at its next logon.
Its orders stay open and can trade. The fix of drains-1 introduced this; before, the next logon's resend took effect.

Cause: `Connection::close` drains the input before the first recovery has ended, when the request handler treats every
resend as a possible duplicate.

Fix: A closed connection stores such a mass cancel, and the login's next recovery decides it before any new order.
Stopping the drain at that message was rejected, because it would delay a cancel behind it. The drain also entered the
orders that preceded a cancel, after the Logout. It now rejects every request that does not reduce an order.

Test: `test_stop_does_not_reject_a_held_resent_mass_cancel`, `test_next_logon_decides_a_held_resent_mass_cancel` and
`test_waiting_order_is_not_entered_after_a_close` fail without the fix.
`test_held_resent_mass_cancel_does_not_delay_a_later_cancel` covers the rejected alternative.

Cost: The FIX database has version 4, which 0.2.0 cannot open. The orders stay open until the next logon, as in 22a83c2.
