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

