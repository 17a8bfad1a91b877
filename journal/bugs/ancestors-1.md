# ancestors-1: stopping the FIX adapter rejects a held, resent mass cancel

Status: open

Found by: a model tester.

Symptom: A client logs on while an engine is unavailable, and resends a lost mass cancel. SIGTERM follows within the 5 s
wait. The mass cancel is rejected with `possible_duplicate`, which the client learns only by a resend at its next logon.
Its orders stay open and can trade. The fix of drains-1 introduced this; before, the next logon's resend took effect.

Cause: `Connection::close` drains the input before the first recovery has ended, when the request handler treats every
resend as a possible duplicate.

Fix: None was tried. The drain could stop at a resent order or mass cancel until that recovery ends, but that would
delay a cancel behind it.

Test: `test_stop_does_not_reject_a_held_resent_mass_cancel` is expected to fail.

Cost: None.
