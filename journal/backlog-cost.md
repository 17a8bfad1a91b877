# The cost of an order in a backlog

## Problem

At 3M orders/s on rings, 2.4 to 2.7% of the orders took over 20 µs, and the goal allows 1%. [The time budget](time-budget.md) blamed the backlogs
after the host's ticks and in bursts, but not which step of which node they wait for. Earlier changes were judged by p50 and by the mean cost
of a request, which lone requests dominate.

## Method

Commit 6838bc23, since reverted, records the start, the duration and the item count of every step of each spinning loop, and intersects
those with the sampled orders. It adds about 20 ns a step. Runs use the optimized build on a fresh virtual machine with 32 vCPUs, with the feed and the
order record. Instructions come from Callgrind, on a GCC build of a responder that replays the commands of 9 gateways in batches of 16.

## What a slow order waits for

Orders over 20 µs that met no stall of their own nodes, outside bursts, with 9 gateways and 4 engines. Those in bursts are alike.

| Step | Mean wait, of 35 µs | ns an item: alone; in a batch of about 10 |
|---|---|---|
| Gateway: read and decode | 1.7 | 246; 177 a request |
| Gateway: check and send | 2.4 | 475; 281 a request |
| Leader: read and append | 1.6 | 203; 234 a record |
| Leader: apply an earlier command, and send | 1.7 | 577; 281 a request, to apply |
| Responder: read and append | 3.0 | 206; 180 a record |
| **Responder: apply** | **16.0** | 512; 376 a request |
| Responder: send | 4.0 | 312; 301 a record |
| Timers, the feed, trades, acks, the standby's entries, the stream | Under 0.5 each | |

So two thirds is the responder, and batches hardly lowered its costs. It needed about 560 ns a request, while a burst gives each of four
engines 444. A tick of 45 µs leaves 135 orders, or 19 µs of work for each responder, behind about 7 µs of gateway and leader.

## Changes

| Change | Own gain |
|---|---|
| A producer stages all lines of a ring record up to 512 bytes, not only the polled one | Probe with 9 rings and distant readers, ns a record. Of 80 bytes: 136, 193 to 81. Of about 240: 269, 281 to 102. With near readers, none. The responder's send: 236 to 178 a record in batches of 4.6 |
| After a command, only its sender's channel is stamped, with a fixed number of stores | 1,979 instructions and 11.3 mispredicted branches a request to 1,898 and 9.2 |
| A request of a backlog is prefetched once, not for the batch and again for its command | To 1,792 and 7.8. With the previous row, the responder's apply went from 371 to 330 ns in batches of over 16 |
| The counters of eight engines fit an account's prefetched lines, not those of four | Not measured alone. It avoids a seventh line for engines 4 to 7 |
| [The checker runs after the load](capacity.md), and its CPUs go to two more engines | The next table |

The cluster's figures before and after are from two hosts. The second lines of a record were assumed to be the producer's own, because it had prefetched them.
The probe shows that they were not: the stores of each ring waited in turn, probably because the reader's hardware prefetcher had shared those lines.

Three alternating rounds of 3 s, all with the first three changes and 28b96c56, and checked after the load. The host withheld under 0.03 CPUs. The orders' seed is
equal within a round.

| Variant | Accept p99, µs | Over 20 µs, % | Round trip p50 | Round trip p99 | Decision |
|---|---|---|---|---|---|
| 9 gateways, 4 engines, 7 background CPUs | 32, 23, 20 | 1.75, 1.27, 1.01 | 6.2, 6.2, 5.2 | 136, 112, 106 | |
| 8, 5, 6 | 30, 17, 18 | 1.60, 0.76, 0.88 | 6.4, 5.8, 5.7 | 133, 109, 115 | |
| 9, 5, 5 | 22, 16, 17 | 1.13, 0.73, 0.79 | 6.3, 6.0, 4.9 | 134, 126, 94 | |
| **8, 6, 4** | **17, 17, 13** | 0.77, 0.81, 0.50 | 6.4, 5.4, 5.5 | 155, 101, 110 | Chosen |

A bench with faults, or with `--check during`, keeps the first layout, because its checker needs those CPUs.

## What lost

Each row differs from the first above in one switch of 6838bc23. Equal runs differ by 0.5 points, so none is resolved, and none was kept.

| Switch | Over 20 µs, % | Remark |
|---|---|---|
| An engine sends only when it has no input, or after 15 µs | 1.77, 1.27, 0.92 | Round trip p50 7.1, 6.6, 5.8: it moves the wait |
| The same, with batches of 32 from the first round | 2.05, 1.00, 1.44 | |
| Idle nodes and load threads pause four times as long, for their sibling hyperthreads | 1.35, 1.72, 1.34 | |
| A gateway forwards after every 300 bytes of a batch | 1.64, 1.51, 1.74 | |
| A reader prefetches 8 lines ahead in a backlog | 1.40, 1.58, 1.14 | |
| Timers, the feed and batched links wait for an idle round, and for 30 µs after a stall | 1.23, 1.00, 1.28 | Slow orders hardly wait for those |
| All but the second, with 6 engines | 0.97, 0.87, 0.81 | Worse in all three rounds than 6 engines alone |
| A leader applies one command in an idle poll, not 128 bytes | On a noisy host only | With other switches, slow orders waited 2.3 µs for its apply instead of 1.0 |
| One clock reading for all rings of a scan (28b96c56) | Not measured alone | About 20 ns a record at most. It fails the test of [stamps-4](bugs/stamps-4.md), so it was dropped |

Not built: accepting all orders of a backlog before matching any would move the stamp but no ack. A leader that answers after writing to its backups' rings
would give twice the engines for the same CPUs, but needs a new failover protocol.

## Result

Commit 49144dea alternated with 1d88627 (0.3.1), each with its defaults for `kestrel bench --profile pinned --transport shm --client-transport shm --rate 3e6 --duration 60`.
No run had a violation. All were sustained but the first of 1d88627, which refused 1,573,813 orders. 1d88627 has no feed and no order record, has a plain GCC build, and
checks during the load. Times are µs.

| | 1d88627: 9 gateways, 4 engines | 49144dea: 8 gateways, 6 engines |
|---|---|---|
| Steal, CPU seconds, with the start and the check | 5.6, 0.6, 0.3 | 3.0, 0.7, 0.5 |
| Accept p50 | 5.5, 3.8, 3.5 | 3.0, 3.0, 2.4 |
| **Accept p99** | 271,974, 55, 42 | **23.8, 23.2, 22.0** |
| Accept p99.9 | 504,627, 16,589, 25,395 | 203, 90, 74 |
| Over 20 µs, % | 13.3, 2.91, 2.52 | 1.26, 1.25, 1.14 |
| Seconds of 60 with a p99 under 20 | 0, 0, 1 | 18, 4, 17 |
| Scheduled time to accept, p99 | 271,974, 176, 162 | 122, 93, 66 |
| Round trip p50 | 10.5, 7.1, 6.5 | 6.1, 5.8, 4.7 |
| Round trip p99 | 291,635, 205, 189 | 147, 117, 84 |
| Busy ns a request: gateway | 1,893, 1,570, 1,500 | 1,394, 1,303, 1,185 |
| Responder | 809, 778, 724 | 754, 770, 608 |
| Feed delay p99 | | 550, 499, 403 |
| Feed messages that the bench's subscriber missed live | | 63,886, 45,947, 32,785 |

**The goal is missed, by 2 to 4 µs.** The runs of 3 s above met it, on another host and without the checkpoints of a long run; which of those matters was not measured.
The minimal path was not run on this host. Runs of 25 s with 7 background CPUs had missed no feed message. The subscriber now shares 4, which is the likely cause, and was not shown.

## What stands in the way

| Why orders took over 20 µs | % of all |
|---|---|
| A tick of the host | 0.17, 0.24, 0.21 |
| Its backlog | 0.37, 0.45, 0.44 |
| A stall of one node, and its backlog | 0.56, 0.40, 0.31 |
| A burst, nearly all before the leader | 0.12, 0.08, 0.12 |
| The allowance | 1 |

- Ticks and lone stalls, with their backlogs, take 1.0 to 1.1%. In the traces, every spinning node was stopped for 20 to 60 µs during 1.3 to 1.8% of the time.
- With six engines, a burst's slow orders wait 19 of their 30 µs at the gateways, and 7 at the responder. A gateway needs 450 to 500 ns a request in a backlog, and
  its path was not redesigned. A ninth gateway would leave the background threads 3 CPUs, and they use 2.9.
- The responder's apply has no hot spot: with Clang, no instruction has 2% of the samples. About 1,800 instructions a request remain, of which the book and the responses are 700.

[An engine's long steps](engine-steps.md) continues from here.
