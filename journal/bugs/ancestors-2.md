# ancestors-2: the FIX adapter does not pursue a held size reduction after a close

Status: open

Found by: a model tester.

Symptom: A client reduces an order from 10 shares to 1 during a failover, and then its socket closes or the adapter gets
SIGTERM. All 10 shares can execute after the gateways return. The next logon requests a resend. 22a83c2 does this too.

Cause: A close processes the input only through its last cancel, and `is_cancel_message` matches only MsgType F and q.

Fix: None was tried. docs/fix.md states the limit.

Test: `test_stop_pursues_a_held_size_reduction` is expected to fail.

Cost: None.
