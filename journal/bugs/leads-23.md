# leads-23: Python's `wait_until_ready` sent no heartbeat

Status: fixed.

Found by: a model tester.

Symptom: An application that called only `wait_until_ready` was disconnected after 15 s, and cancel on disconnect
removed its order.

Cause: A wait whose condition already held did no I/O. So did `poll_events` and `wait_for_event` with a queued event.

Fix: Every wait runs the session at least once. A poll of either library also reads up to 4 MiB instead of 64 KiB, which
had limited an application with one poll a second to about 1,700 reports a second.

Test: `test_wait_whose_condition_holds_still_runs_the_session`; without the fix the client never reconnects.

Cost: A wait whose condition holds makes a few system calls.
