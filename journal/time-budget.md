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
