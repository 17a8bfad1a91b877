# resends-9: an exception inside a poll discarded reports and corrupted the execution cursor

Status: fixed.

Found by: a model tester, who also suspected the C++ case.

Symptom: A Python application caught `KeyboardInterrupt`, logged out, stored its cursor and restarted. Some executions
were missing and as many were repeated. An interrupted `enter_order` could also leave a sent order id free for the next
request. In C++, an exception from a callback discarded the rest of the read, or of a recovery.

Cause: The exception unwound the library in the middle of a state change, and later calls continued from that state.

Fix: Both libraries postpone the exception. Python defers the handlers of SIGINT and SIGTERM except during a wait. C++
catches a callback's exception and rethrows it at the end of the session's call. A new session after the exception
would not do, because it starts from the half-updated order table and cursor. An exception from a Python handler of
another signal, or from a `ClientTap`, is not covered.

Test: `test_interrupt_at_any_call_loses_no_event_and_reuses_no_order_id` and
`RecoveryTest.ExceptionFromACallbackDiscardsNoReport` fail without the fix. `test_signal_is_not_deferred_during_a_wait`.

Cost: In Python 3.11 on a shared machine, a batched request takes 24 µs instead of 19 µs, and an idle `poll_events` 17 µs
instead of 7 µs. A C++ listener can get further callbacks before its exception reaches the caller.
