# bounded-time-overflow: a faulty replica's log time overflowed a later addition

Status: fixed

Found by: the fuzzer, in `engine_leader_datagrams`.

Symptom: UBSan reported a signed overflow in `GroupClock::get_bounded_time`, after an authenticated status with a time
near the maximum.

Cause: Only the subtraction that gives the clock's offset was checked, not its later addition to a monotonic time.

Fix: An offset must be below half of the range. The replica stops otherwise, as for any impossible message from a peer.

The same round of checks gave two ThreadSanitizer reports on the matcher of a static regular expression in cpp-httplib.
That library is not instrumented, so its guard is invisible, and tests/tsan.supp now has that matcher.

Test: tests/fuzz/corpus/engine_leader_datagrams/bounded-time-overflow fails under UBSan without the fix.

Cost: None.
