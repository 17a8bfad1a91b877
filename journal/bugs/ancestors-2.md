# ancestors-2: the FIX adapter does not pursue a held size reduction after a close

Status: fixed

Found by: a model tester.

Symptom: A client reduces an order from 10 shares to 1 during a failover, and then its socket closes or the adapter gets
SIGTERM. All 10 shares can execute after the gateways return. The next logon requests a resend. 22a83c2 does this too.

Cause: A close processes the input only through its last cancel, and `is_cancel_message` matches only MsgType F and q.

Fix: A close processes the input through its last cancel, mass cancel or replace, and accepts only reductions.

Test: `test_stop_pursues_a_held_size_reduction` fails without the fix.

Cost: Another waiting replace, and the orders before it, get `connection_closed` instead of being resent.
