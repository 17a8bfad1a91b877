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

## Rebalancing `fleet`

With [new orders going first](ingress-priority.md), the report by gateway showed what set p99: 24 gateways on
11 CPUs left two CPUs with three each, and those six had a p99 of 800 to 2,100 against about 500 for the rest.
A twelfth CPU took the fleet from 182 / 742 to 155 / 499. It came from the checker's log reader, which now runs on
the background CPUs.

The seven load threads were then 95% busy, and their delay decided the round trip. The faster engine allowed taking
a CPU from the second backups. These are two alternating 3 s runs each, on a quiet host, with round-trip p99 last:

| Second backups' CPUs, load CPUs | Fan-out | One extra write for each | Results |
|---|---|---|---|
| 3, 7 | Partitioned | 40 us | 214 / 557 / 2,074; 181 / 544 / 1,971 |
| 3, 7 | Partitioned | 15 us | 200 / 557 / 2,125; 174 / 531 / 1,869 |
| 2, 8 | Multicast | 15 us | 234 / 736 / 2,176; 203 / 666 / 1,946 |
| 2, 8 | Partitioned | 15 us | 211 / 614 / 1,843; 192 / 550 / 1,766. Chosen |
| The same, orders paced at 120 us | | | 221 / 582 / 1,818; 211 / 582 / 1,766 |
| The same, responses every 650 us | | | 221 / 640 / 1,971; 205 / 582 / 1,869 |
| The same, responses every 400 us and acks every 500 us | | | 272 / 723 / 1,818; 237 / 608 / 1,843 |

`pinned` was better with 40 us. A count that grew with the square of the time between polls served both, but many
writes make the next poll late: `pinned` had 71 / 349, 70 / 187 and 73 / 218 with it, against 70 / 205, 67 / 179 and
68 / 211. The time now follows from the number of engines, which sets the cost of a poll.
Seven engine CPUs saturated (371 / 6,861). A third round ran while the hypervisor withheld CPU time, and its
round-trip p99 was 2 to 10 ms in every layout: the fleet has no reserve for that.

All rows but the first also let the checker's backlog grow 16 times longer before it took priority. Alone, that gave
211 / 614 / 1,843 and 192 / 550 / 1,766 against 221 / 602 / 1,920 and 198 / 557 / 1,741, so it was not kept.

The price of two shared CPUs is paid after a failure, when a second backup has to respond from there. Leadership
therefore returns to replica 0 in this profile.

## An eleventh gateway for `pinned`

Once the engines were faster, the gateways were the bottleneck, and the third background CPU was mostly idle.

| Gateways | Three alternating runs | Three more, with a partitioned stream |
|---|---|---|
| 10 | 107 / 291, 84 / 234, 84 / 278 | 104 / 467, 89 / 275, 72 / 246 |
| 11. Chosen | 92 / 224, 75 / 221, 74 / 211 | 95 / 333, 88 / 259, 66 / 227 |

At 6M orders/s the load generator needs the CPUs instead. With a partitioned stream, round-trip p99 was 2,560, 2,330
and 2,074 with ten gateways, 2,227, 1,946 and 2,074 with nine, and 2,714, 2,150 and 1,869 with eight.
