# replicas-1: The log time could go back, so an order was accepted seconds after its deadline

Status: fixed

Found by: a model tester, in the fix of [log-time-jump](log-time-jump.md).

Symptom: After a leader's log time had jumped, a replica that missed the jump, or read of it in a delayed heartbeat
(replicas-2, also at 22a83c2), continued from an earlier time. An order 4.3 s old was accepted.

Cause: A new leader trusted any reading, its own or a peer's. A heartbeat's timestamp is only a lower bound of the
leader's clock.

Fix: Replicas keep an upper bound of each leader's clock, from round trips. A new leader continues only from a bound for
the view of its last entry, and otherwise adds an hour.

Test: `ClockTest.NewLeaderIsNeverBehindTheLastOneAfterItsPeerMissedAJump` failed without the fix.

Cost: If a leader fails within its first heartbeat round trip, orders in transit get `expired`.
