# desk-10: with one engine down, kills queued and the accounts kept trading on the other engines

Status: fixed

Found by: a model tester.

Symptom: 17 s after 81 kills were started with one engine down, only 48 accounts showed `kill_pending`, and an
account whose kill had been running for 15 s had an order accepted.

Cause: Each action held one of 16 pool threads while it waited for the audit disks, the sequencer and the
engines, for up to 8 s. Further kills waited in the queue of the pool, unsent. Halts and controls shared
another pool with the same limit.

Fix: `ActionAttempt` is a state machine that never blocks. The HTTP server resumes it after an eighth of its
age, 0.1 to 20 ms, and it occupies no thread in between.

Test: `test_kill_passes_actions_that_wait_for_an_engine` in tests/cluster/test_kill_switch.py. It timed out on
22a83c2.

Cost: Each of the three waits of an action can end up to an eighth of its age, or 0.1 ms, later. Not measured.
