# refills-1: the Python client's deferral of signals broke three kinds of handler

Status: fixed (also refills-2 and refills-3). No release had them.

Found by: a model tester of the fix of [resends-9](resends-9.md).

Symptom: A handler that called `log_out` made `poll_events` raise EBADF. If SIGINT and SIGTERM arrived in one step, the
second handler never ran (refills-2). Any call removed a native handler, such as `faulthandler`'s (refills-3).

Cause: The wait had moved out of its `try`. The loop over deferred handlers ended at the first exception. Python's
`signal.signal` also replaces the kernel's handler.

Fix: An error from waiting on a connection that a handler has closed is ignored. Every deferred handler runs, and is
restored even if the other one raises. The kernel's handler and flags are restored directly after each `signal.signal`; a signal between those two calls reaches
only the Python handler.

Test: `test_signal_handler_can_log_out_during_a_wait` and clients/python/tests/test_signals.py fail without the fix.

Cost: Four more system calls in each step, for each of the two signals that has a Python handler.
