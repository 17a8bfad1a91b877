# Placing 54 nodes on 32 CPUs

Figures are accept p50 / p99 in microseconds at 3M orders/s, from single short runs on a noisy host.

## Problem

`fleet` had a median of 500 us at only 300,000 orders/s, and gateways with equal load ran between
9,700 and 61,000 batches in one run.

Each node was started with `setsid`, which gives it a scheduler autogroup of its own, and
`sched_yield` does not hand over promptly between groups. Pinned nodes now share the session of
`cluster up`. At 1.5M orders/s, p90 fell from 10,342 to 1,101; the load generator lagged in the second
run, so part of that is lower load.

## Options for `fleet`

| Layout | Result |
|---|---|
| Two responders on a CPU, two leaders on another | 493 / 32,358: a responder needs over half a CPU |
| Each responder with another group's leader, 11 gateway CPUs | 454 / 2,406. Chosen |
| A CPU for each responder, leaving 7 for load | 266 / 2,688, but the generator's own delay was 14 ms at p99 |
| 12 gateway CPUs and one background CPU | 301 / 1,843; in another run the generator fell seconds behind |
| Background threads also on the second backups' CPUs | 493 / 6,093, and the stream lagged |
| Sleeping instead of yielding | 1,459 / 9,830, against 474 / 5,120 |
| Sleeping and not pinned | 2,509 / 13,312 |

## Options for `pinned`

| Gateways, engines | Result |
|---|---|
| 12, 2 | The engines saturate |
| 10, 3 | 136 / 832 and 133 / 806. Chosen |
| 9, 4 | 118 / 909 and 130 / 858, with one background CPU |

Dealing Zipf-skewed instruments round-robin gave one of three engines 51% of the requests, which
saturated it. The built-in workload now places instruments by expected volume, as an operator does
with the `engine` column of `instruments.csv`. Accounts are not placed by load.
