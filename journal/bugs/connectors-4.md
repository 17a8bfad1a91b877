# connectors-4: a FIX cancel before a Logout or a close was lost

Status: fixed. connectors-13 has the same cause.

Found by: a model tester.

Symptom: A cancel whose gateway died stayed in the database until the next logon. A held mass cancel was discarded when
the client closed.

Cause: The OUCH session and the held input ended with the socket.

Fix: A closed connection processes its input up to the last cancel, and keeps its OUCH session until the engines have
confirmed every cancel, for at most 30 s. It applies no report meanwhile, because a reset at the next Logon would delete
it. A login with cancel on disconnect closes at once.

Test: `test_cancel_before_a_logout_survives_its_gateway` and `test_held_mass_cancel_survives_a_close`. They fail on
22a83c2.

Cost: See links-2.md.
