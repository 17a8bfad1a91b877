# backlogs-3: a FIX order gets `unavailable` while repeated reports are read slowly

Status: open. The fix of [resends-2](resends-2.md) caused it.

Found by: a model tester of the FIX adapter's fixes.

Symptom: If a client needs over 5 s to read the reports that a reset repeats, its first order is rejected on a healthy
cluster.

Cause: Requests wait until those reports are sent.

Fix: None was tried. The earlier fix stays, because a lost Trade is worse.

Test: `test_order_survives_a_slow_read_of_repeated_reports`, as an expected failure.

Cost: None.
