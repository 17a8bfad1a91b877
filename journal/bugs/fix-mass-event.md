# fix-mass-event: an event for many FIX sessions stopped all output for seconds

Status: fixed.

Found by: a model tester.

Symptom: A band change canceled 500 orders of each of 380 logins. Another session got no message for 6 s, after which a QuickFIX
initiator with a short HeartBtInt disconnects.

Cause: Output is written at a round's end, and a round ran a full slice for each connection.

Fix: The busy connections share 16,384 units of work a round. Up to 32 of them keep full slices.

Test: `test_busy_sessions_share_a_bounded_round`.

Cost: More commits when many sessions are busy. On 4 shared cores of a loaded host, with fsync:

| Round size | Longest silence at HeartBtInt 1 | The other session's cancel | Entering the 190,000 orders |
|---|---|---|---|
| Unbounded, 4 runs | 5.8 to 6.2 s | 5.2 to 5.6 s | 11.1 s (1 run) |
| 4,096, 4 runs | 1.2 to 1.4 s | 0.6 to 0.8 s | 24.3 s (1 run) |
| **16,384**, 1 run | 1.8 s | 2.0 s | 13.9 s |

The smaller round halves the throughput, and the larger one is already within the 2.4 s of the shortest heartbeat timeout.
