# recurring_stalls_repeat_elections: stalls that were over a second apart never lengthened the leader timeout

Status: fixed.

Found by: `test_fleet_on_two_cpus_does_not_loop_through_elections`, whose polling cases sometimes failed if other work also used the two CPUs.

Symptom: One of nine groups changed its view every few seconds, so the test never saw 3 s without a change. The logs showed silences of 50 to 60 ms.

Cause: `LeaderTimeout` doubled only at a second view change within 20 timeouts, which is 1 s at 50 ms. A timeout after which the same leader answered
again did not count. A period of 200 timeouts would also have delayed the failover after real faults, and one run with it still failed.

Fix: A backup records a silence of its leader, and counts it as a stall if the same process answers within 400 ms, whether or not an election followed.
From the second stall in 30 s, each that exceeds the timeout doubles it, up to 400 ms (`StallTimeout`). Stalls of over half of it preserve it. It halves
after eight times the interval between two stalls, so a burst is forgotten in seconds, and rare stalls are remembered for minutes.

Test: `LeaderStallTest.*`. Without the fix, each of its stalls causes an election. The fleet test's polling cases ran alternately with both builds, beside 30 processes
that took one of its two CPUs for 200 ms of every 700: 5 of 6 failed before, and 0 of 6 after. Beside steady busy loops, neither build failed, in 10 runs each.

Cost: While stalls recur, and for up to 4 minutes for each doubling, a failover without a crash hint takes up to 400 ms instead of `leader_timeout`.
A `leader_timeout` of 400 ms or more, which `cluster init` gives to a small host, is unaffected.

## Stalls that the first fix learned too late

Symptom: The `shm-polling` case failed again in one of three full runs, beside builds at idle priority. Nine groups had 17 elections in all, and no 3 s without one.

Cause: Each group learned only from silences that had already exceeded its timeout. With 27 polling nodes on a CPU, the scheduler makes a node that works for 2 ms wait 27 times as
long, so the stalls have a long tail. In two instrumented runs, a replica's own stalls of 12 ms or more were about ten times as frequent as those of 50 ms, and every replica had at least two, most over ten.

Fix: A replica measures the time between its own polls (`HostStallDetector`). After five stalls of a quarter of `leader_timeout` within 5 s, its timeout is at least 400 ms, until 15 s pass without one.
One such backup prevents an election. Sleeping after a slow `sched_yield` was considered and not built: the mean wait was 0.3 ms, which a node that shares a CPU as intended can also have.

Test: `LeaderStallTest.*ShortStalls*`, and the fleet test without its expected failure. Its polling cases ran alternately with both builds on a busy host, beside 30 busy loops at idle priority or 90
processes with synchronous bursts. Neither build failed in those 12 runs each:

| | Elections in each run | Seconds |
|---|---|---|
| Before | 5, 4, 7, 6, 7, 4, 19, 5, 10, 6, 0, 15 | 17 to 53 |
| After | 1, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 1 | 16 to 21 |

Cost: On such a host, a failover without a crash hint takes 400 ms from the start. A host with fewer stalls keeps `leader_timeout`.
