# Where the time goes

```sh
benchmarks/time_budget.py                                  # `pinned` on rings, 3M orders/s
benchmarks/time_budget.py -- --profile fleet --rate 3e6    # 24 gateways and 8 engines on sockets
```

## Method

An Accepted report has the leader's receive time and the responder's accept time, so the bench knows four phases of each order without
help from the nodes. It keeps one order in 64. The nodes' histograms divide the phases further, in whole microseconds. Each event loop
counts the time of its batches, of their sends and of deferred work, from the clock readings that it makes anyway. `/proc` gives each
thread's time on a CPU and in a run queue.

## Causes

A spinning loop logs each interval of over 10 µs between two clock readings. At its next idle round it asks the kernel whether its thread
was preempted, slept or had a page fault. An order over 20 µs gets the first cause that applies:

| Cause | Meaning |
|---|---|
| `tick` | It waited for a stall of up to 80 µs that most nodes had together |
| `ROLE_preemption`, `_sleep`, `_page_fault` | It waited for another stall of its gateway, leader or responder, with that event |
| `ROLE_idle_stall`, `_busy_stall` | The same, without an event: the host's if the loop was idle, and otherwise the host's or a long step |
| `burst_…` | It was scheduled in one of the workload's bursts, or within 500 µs after it |
| `…_backlog` | It followed a stall by less than twice the stall's duration |
| `late_send_…` | The load generator sent it over 20 µs late, so probably with a backlog of its own |
| `other_…` | None of these. The suffix says which side of the leader's receive took longer |

## First table: before the work on the tail

The optimized build with the feed, at 3M orders/s, on a fresh virtual machine with 32 vCPUs. These are hyperthreads, and a cache line takes
40 ns between two of them in one L3 and 235 ns otherwise. `pinned` ran twice for 10 s and `fleet` twice for 5 s, without a violation or a
refusal. The host withheld 0.02 to 0.11 CPUs. Times are µs, and a cell has both runs.

| | `pinned`, rings: 9 gateways, 4 engines | `fleet`, TCP and UDP: 24 gateways, 8 engines |
|---|---|---|
| Accept p50 | 4.2, 3.9 | 461, 429 |
| Its limit | 0.7: three rings of one line at 235 ns. A minimal order path with real checks, books and logs has 1.7 | 19: three sends of 5 and receives of 1.4. A bare UDP pipeline of this shape, without clients, has 85 |
| Accept p99 | 72, 973 | 6,758, 3,533 |
| Its limit | 12 to 15, the minimal path's: the host's ticks stop every vCPU for 35 to 45 µs, 250 times a second | 170 to 215, the bare pipeline's |
| Round trip p50; p99 | 7.9, 7.1; 339, 1,062 | 3,584, 3,046; 10,957, 54,067 |

| Phase: typical; slowest 1% | `pinned` | `fleet` |
|---|---|---|
| Scheduled time to the client's send (not part of accept) | 3.5, 2.3; 20, 6.5 | 1,788, 2,245; 1,951, 11,229 |
| **Send to the leader's receive** | 2.1, 2.0; 327, 263 | 314, 296; 4,607, 5,449 |
| Of that, p50; p99: in the gateway's socket | Not stamped on a ring | 115, 131; 1,089, 1,759 |
| The gateway's checks | Under 2; 2.0, 2.9 | 27, 28; 179, 287 |
| Gateway to leader | Under 2; 7.4, 8.1 | 100, 92; 3,625, 495 |
| **Leader to backup, apply and accept** | 2.1, 1.8; 159, 2,590 | 145, 129; 4,562, 172 |
| Accept to the client's ack (not part of accept) | 3.2, 2.8; 46, 29 | 1,311, 1,308; 1,376, 2,826 |

| % of an event loop's time: computing / sending / waiting for a CPU / for input | `pinned` | `fleet` |
|---|---|---|
| Gateway | 33 / 16 / 0 / 51 | 28 / 15 / 54 / 3 |
| Leader | About 50 / 7 / 0 / 43 | 27 / 5 / 50 / 18 |
| Responder | About 27 / 27 / 0 / 46 | 19 / 18 / 50 / 13 |
| Standby, the other backup | 27 / 1 / 68 / 3 | 12 / 1 / 82 / 5 |
| Sequencer replica | 34 / 16 / 44 / 6 | 31 / 10 / 49 / 10 |

The counters then took an engine's polls for a batched link as work, so its two rows under `pinned` use the 750 and 720 ns a request of
other runs. No loop waits for the disk. The other threads do that:

| CPUs running / waiting for a CPU | `pinned`, on 7 CPUs | `fleet`, on 5 |
|---|---|---|
| Disk: logs, journals, feed archive | 1.4 / 4.2 | 1.5 / 7.8 |
| Feed: publishing | 0.8 / 3.3 | 1.0 / 9.1 |
| Feed: books and compression | 1.1 / 7.1 | 1.0 / 21 |
| UDP threads, account services | 0.5 / 3.3 | 0.1 / 0.2 |
| The bench's checker and subscriber | 2.6 / 3.9 | 1.2 / 5.6 |

| Why orders of `pinned` took over 20 µs, % of all | |
|---|---|
| A tick | 0.18, 0.24 |
| Its backlog | 0.83, 0.88 |
| A stall of a busy leader or responder, and its backlog | 0.83, 0.75 |
| A preemption, and its backlog | 0.44, 1.85 |
| A burst | 0.37, 0.42 |
| The rest | 0.44, 0.40 |
| All; the goal is under 1 | 3.09, 4.54 |

So the typical order of `pinned` is within 2.5 times the minimal path, and its nodes wait half of the time. Its slowest orders wait for one stopped
node, and then for that node's backlog. The background CPUs are 90% busy, which delays the feed by milliseconds and makes the kernel move
its workers to the nodes' CPUs. `fleet` is bound by CPUs: each loop waits for one half of the time, and so does the load generator's schedule.

## Second table: after it

The feed now leaves from the standby, spinning threads have the highest weight, commit times are per command, and gateways and rings are cheaper. The order
record is on. `pinned` ran three times for 25 s, and `fleet` for 5, 8 and 8 s, without a violation or a refusal. The host withheld 0.10, 0.18 and
0.07 CPUs, and 0.19, 0.03 and 0.02.

| | `pinned` | `fleet` | Limit of `pinned`: the minimal path on this host |
|---|---|---|---|
| Accept p50 | 3.6, 3.6, 3.5 | 378, 346, 307 | 1.4, 1.3 |
| Accept p99 | 40, 39, 33 | 2,790, 1,370, 1,229 | 12.8, 12.7 |
| Round trip p99 | 152, 170, 146 | 6,246, 3,994, 4,045 | 40, 41 |

| Phase: typical; slowest 1% | `pinned` | `fleet` |
|---|---|---|
| Scheduled time to send | 1.2, 1.2, 1.1; 18, 15, 19 | 606, 525, 720; 633, 446, 622 |
| **Send to the leader's receive** | 1.9, 2.0, 1.9; 61, 129, 59 | 276, 256, 224; 5,605, 1,509, 1,304 |
| Of that, p50; p99: in the gateway's socket | | 130, 118, 100; 832, 718, 747 |
| The gateway's checks | Under 2; 2.0 | 23, 21, 18; 279, 144, 116 |
| Gateway to leader | Under 2; 7.4, 6.5, 5.9 | 86, 77, 72; 376, 348, 353 |
| **Leader to backup, apply and accept** | 1.7, 1.6, 1.7; 86, 72, 53 | 100, 89, 83; 446, 220, 381 |
| Accept to ack | 2.9, 3.1, 2.9; 28, 44, 32 | 946, 872, 810; 1,745, 1,704, 1,439 |

| % computing / sending / waiting for a CPU / for input; busy ns an order | `pinned` | `fleet` |
|---|---|---|
| Gateway | 30 / 17 / 0 / 53; 1,430 | 28 / 15 / 54 / 2; 3,640 |
| Leader, mostly applying while it is idle | 56 / 8 / 0 / 37; 850 | 27 / 5 / 50 / 18; 890 |
| Responder | 37 / 24 / 0 / 38; 820 | 19 / 19 / 51 / 12; 1,050 |
| Standby, with the feed's sends | 26 / 15 / 50 / 8; 550 | 11 / 4 / 81 / 4; 420 |
| Sequencer replica | 13 / 12 / 67 / 8; 250 | 26 / 9 / 52 / 13; 360 |

| CPUs running / waiting for a CPU | `pinned`, on 7 CPUs | `fleet`, on 5 |
|---|---|---|
| Disk | 1.1 / 1.8 | 1.2 / 4.6 |
| Feed: books and compression | 1.0 / 0.9 | 0.9 / 7.8 |
| UDP threads, account services | 0.6 / 2.7 | 0.1 / 0.3 |
| The bench's checker and subscriber | 2.3 / 2.3 | 1.9 / 3.3 |

| Why orders took over 20 µs, % of all | `pinned` | With 8 gateways and 5 engines | The minimal path |
|---|---|---|---|
| A tick | 0.23, 0.20, 0.20 | 0.19, 0.19, 0.18 | 0.06, 0.05 |
| Its backlog | 0.94, 0.60, 0.87 | 0.67, 0.46, 0.53 | 0.26, 0.36 |
| A burst | 0.64, 0.45, 0.52 | 0.24, 0.20, 0.19 | 0 |
| A preemption | Under 0.05 | Under 0.05 | |
| A stall of one node, its backlog, and the rest | 1.48, 1.16, 0.87 | 1.66, 1.18, 0.83 | 0.32, 0.21 |
| All | 3.29, 2.41, 2.46 | 2.76, 2.03, 1.73 | 0.64, 0.61 |
| Accept p99 | 40, 39, 33 | 71, 42, 31 | 12.8, 12.7 |

Two runs of 60 s of a later commit agree: p50 3.6 and 3.5, p99 63 and 30, and 3.25% and 2.09% over 20 µs, while the host withheld 0.21 and 0.06 CPUs.
Both were sustained.

## Beside 0.3.1

Commit 5b7903c alternated with 1d88627, in `pinned` on rings for 60 s. No run had a violation. The first of 1d88627 refused 341,148 orders; the others were sustained.
1d88627 stamps a backlog's commit times at its end, which overstates its accept latency a little. The round trip has no such difference.

| | 1d88627 | 5b7903c, with the feed and the record |
|---|---|---|
| Steal, CPU seconds | 14.6, 1.4, 1.6 | 3.0, 2.5, 1.0 |
| Accept p50 | 4.8, 4.2, 3.8 | 3.6, 3.6, 3.4 |
| Accept p99 | 181,862, 51, 46 | 34, 38, 35 |
| Accept p99.9 | 399,770, 4,608, 6,656 | 122, 203, 122 |
| Round trip p99 | 185,139, 227, 221 | 146, 154, 130 |
| % under 20 µs | 89.7, 97.0, 97.6 | 97.3, 97.3, 97.4 |

The long stalls are gone, and the share of slow orders is unchanged.

## What stands in the way

[The cost in a backlog](backlog-cost.md) has the later figures, with six engines.

- **The host's stalls alone reach the allowance of 1%.** Ticks and lone stalls, with the backlog of the latter, cost 1.0 or more in every run. Some
  of a responder's are its own long batches in a burst. The minimal path has fewer: it drains a backlog twice as fast, and leaves the host more idle cores.
  Which of the two matters more was not measured.
- **A tick's backlog takes 25 µs to drain.** That needs more engines or, by estimate, a responder as fast as the minimal path's 260 ns an order in a backlog.
- **There is no CPU for more engines.** The generator and the checker take 7.3 of the 32. With five engines the share of slow orders fell by 0.4 to 0.7,
  and the best second had a p99 of 19.4. The runs' p99 did not fall, the feed's rose by half, and on a noisy host the checker got less time and round trips reached
  15 and 59 ms in two of three runs. So the profile keeps four.
- `fleet` needs more CPUs than this host has: its gateways are never idle, at 3,600 ns an order against 1,430 on rings.

A host without ticks on the nodes' CPUs and with dedicated cores should remove all rows but the bursts, which are under 1%. That was not available to test.
