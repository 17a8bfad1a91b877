# Scaling on separate machines

## Questions

One machine of 32 cores is [full at 6M orders/s](capacity.md), shares one disk and one kernel among all replicas, and
tells a replica's peers of its crash. So it cannot answer these:

1. Does throughput grow by 1.8 for each doubling of gateways and engines, up to 24 and 8?
2. Does that cluster carry 6M orders/s for 60 s with every source checked, and what binds on the way to 10M?
3. Does a host's silent power loss at peak load cost no refusal and under 250 ms?
4. At 3M orders/s, where does each machine's time go, and why are the slowest orders slow?

Five clusters were used, 127 core-hours in all:

| Engines, gateways | Question |
|---|---|
| 2, 6 | The least that shows a doubling and a power loss: what is broken? |
| 1, 24 | Can an engine's machine take the packet rate of the full size? |
| 4, 12, then 8, 24 | The four above, and whether 999,000 accounts log in within 30 s |
| 4, 12 | Does every shard's check end, after a fix? What do shorter client timeouts give? |
| 6, 12 | Do 6M orders/s pass with fewer packets at the leaders, after another fix? |

## Method

The machines are virtual, and a userspace tunnel on their own CPUs carries their traffic. An idle round trip took 1.2 to 7.6 ms (median 1.7), and a machine sent
120 to 490 MB/s (median 260). **Steal time was 0 to 70%, and moved between machines within a minute.** The last three clusters had about 15% spare machines, and those with the least
steal led the engines. The figures show capacity and behavior, not the latency of a physical network. Each row is one run, and every run is listed.

Each gateway and engine replica has a machine of 4 cores (gateways had 2 in the first cluster, and shared machines in the second). Sequencer replicas and load shards have 8, and the account
services share the sequencer's backups. Nodes sleep when idle, the feed is on, and the build is the quick one: ba8372c0 in the third cluster. Popularity is Zipf within each shard, so the busiest
account has 1% of the orders with 12 shards, not 9%. There are 5,000 accounts and 75 instruments for each engine, and 40,000 and 600 in the last cluster. Until then, clients collected requests for only 1 ms (see below).

```sh
kestrel bench --init exchange --profile fleet --hosts ... --mtu 32768 --rate 1e7 --duration 70 --seed 1
kestrel bench --config exchange --rate 6e6 --duration 60 --warmup 3 --seed 1 --threads 2 --batch-delay-us 4000 --shard 0/12
```

## Throughput

Rates are in millions of orders/s, and round trips in ms, as the range over the shards. Clients, stream, pairing and engine logs were checked without a violation, unless stated.
The best run of each size with a p99 under 2.5 s is bold.

| Engines, gateways | Cluster | Offered | Carried | Seconds | p50 | p99 | Unavailable | Cause |
|---|---|---|---|---|---|---|---|---|
| 1, 3 | 1 | 0.75, 1.3, 1.9 | All | 10 to 12 | 8, 19, 25 | 34, 73, 165 | 0 | |
| 1, 3 | 3 | 2.0 | 2.0 | 10 | 9 to 16 | 472 to 760 | 0 | A gateway with 29% steal |
| 1, 3 | 3 | 2.6 | **2.6** | 10 | 7 to 8 | 89 to 116 | 0 | |
| 1, 3 | 3 | 3.4 | 3.0 | 8 | 15 to 16 | 3,000 to 6,200 | 0 | The leader sent 205 MB/s |
| 2, 6 | 1 | 1.5 | 1.5 | 12 | 17 to 21 | 61 to 71 | 0 | |
| 2, 6 | 1 | 2.6 | 2.4 | 10 | 59 to 67 | 1,900 to 2,700 | 0 | A gateway with 53% steal. [An engine log was lost](checker-cost.md) |
| 2, 6 | 3 | 3.2 | **3.2** | 10 | 8 to 9 | 22 to 26 | 0 | |
| 2, 6 | 3 | 4.6 | 3.3 | 10 | 14 to 18 | Over 8,000 | 0.3% | A gateway with 61% steal |
| 2, 6 | 3 | 5.2 | 3.4 | 8 | About 1,000 | Over 5,000 | 0.2% | A leader and a responder with 22% steal |
| 4, 12 | 3 | 5.0 | 5.0 | 10 | 9 to 14 | 265 to 478 | 0 | A gateway with 46% steal |
| 4, 12 | 3 | 7.2 | **7.0** | 10 | 15 to 27 | 210 to 1,835 | 0 | A gateway with 45% steal |
| 4, 12 | 4 | 6.0 | 5.3 | 60 | 208 to 256 | Over 30,000 | 9% | The busiest leader's loop was full. Every role took 30 to 75% more CPU time an order than in cluster 3 |
| 4, 12 | 4 | 10 | Collapsed | 15 | About 800 | Over 16,000 | 47% | The sequencer's leader had 57% steal |
| 6, 12 | 5 | 6.0 | 5.8 | 60 | 23 to 47 | Over 2,900 | 1.2% | Both backups of one engine had about 30% steal |
| 8, 24 | 3 | 3.0 | 3.0 | 30 | 11 to 27 | 89 to 170 | 0 | |
| 8, 24 | 3 | 6.0 | 6.0 | 60 | 16 to 22 | 505 to 1,586 | 0.8% | Nearly all in 8 s in which one leader had 47 to 63% steal |
| 8, 24 | 3 | 6.0 | 6.0 | 60 | 12 to 17 | 396 to 459 | 0.2% | All in 7 s in which another had 34 to 55% |
| 8, 24 | 3 | 6.0 | 6.0 | 60 | 12 to 14 | 105 to 120 | 0 | Of 11 shards. The twelfth's check did not end within a minute |
| 8, 24 | 3 | 10 | **9.4** | 20 | 34 to 45 | 747 to 2,228 | 0.008% | Scaled from 10 shards; two checks did not end. One [false alarm](#what-was-fixed) |

**The doublings gave 1.2, 2.2 and 1.3**, or 1.5 on average, so 1.8 is not shown. The slowest of up to 51 machines set each figure: every gateway trades on every engine, and
a session stops while its window at any engine is full. No shared part was near its limit at 10M orders/s:

| Part | Load | Limit | Binds at, orders/s |
|---|---|---|---|
| The sequencer leader's link | 251 MB/s | 405 MB/s on that machine | 16M |
| Its event loop | 34% busy | | 29M |
| Its disk | 179 MB/s | Not measured | |
| An account service's loop | 17% busy | | 58M |
| The busiest engine, with 14% of the orders | 1.4M orders/s | 3.0M on a good machine | 21M |
| An engine leader's packets | 37,000 to 46,000/s | About 50,000/s in this tunnel | Any rate: batches grow |
| A gateway | 0.4M orders/s | At least 1.0M | 24M |

## Where the time goes

The full size at 3M orders/s: 24 gateways, 8 engines, 40,000 accounts and 600 instruments, on 63 machines. The 99M requests of 33 s took their 33 s, because the load is open-loop.
At the limits above they would need 6 s.

| Phase, in seconds | Half of the 12 load machines | 90% | The last | Why the last |
|---|---|---|---|---|
| All nodes healthy | 0.8 | 0.9 | 0.9 | |
| Login | 0.8 | 1.0 | 1.0 | |
| Check, after the load | 1.4 | 8.7 | 10.5 | 48% steal. The second last also waits for the pairing of 22M matches |

| Round trip, in ms | Typical | Slowest 1% |
|---|---|---|
| The network's limit: five crossings of half an idle round trip | 4.2 | 7.3, if one round trip is at its p99 |
| Measured, at the median shard | 12.1 | 96 |
| In the client, before its `send` | 0.5 | 2.4 |
| In the gateway, before it forwards the order | 0.1 | 1.2 |
| From the gateway to the engine and back; histogram bounds | 6 | 98 |

Shares of each machine's CPU time, in percent, as the mean and range of a role. Sending is our threads' kernel time and the tunnel; disk is the disk threads and I/O wait.
Waiting is idle time: a node waits only for input. They sum to 94 to 99, because the kernel samples them.

| Role | Machines | Computing | Sending: kernel | Sending: tunnel | Disk | Waiting | Steal | MB/s sent |
|---|---|---|---|---|---|---|---|---|
| Gateway | 24 | 4 (4-5) | 5 (4-6) | 25 (18-28) | 0 | 51 (20-60) | 10 (2-53) | 17 |
| Engine leader | 8 | 6 (6-7) | 5 (5-6) | 39 (33-46) | 1 | 30 (25-37) | 12 (0-19) | 28 |
| Responding backup | 8 | 7 (6-8) | 6 (5-7) | 21 (18-24) | 1 | 58 (50-65) | 7 (1-16) | 28 |
| Other backup, which serves the checkers | 8 | 13 (11-15) | 5 (4-6) | 15 (12-19) | 1 | 56 (50-63) | 10 (2-17) | 17 |
| Sequencer leader | 1 | 2 | 4 | 11 | 2 | 77 | 2 | 82 |
| Its backups, with the account services | 2 | 2, 3 | 4, 4 | 11, 9 | 3, 2 | 42, 78 | 37, 0 | 8, 35 |
| Load and checker | 12 | 6 (5-7) | 15 (11-17) | 14 (8-16) | 0 | 46 (27-60) | 18 (2-48) | 12 |

**The typical order** is slower on a slower machine: a gateway's median follows its steal, from 10 ms at 2% to 37 ms at 53% (correlation 0.96).

**The slowest orders queued in front of an engine's leader.** Every gateway's p99 was alike, 80 to 115 ms. From a gateway to a leader, p99 was at most 16 ms at four engines, and 49 to 393 ms
at the others, with clocks that differ by about 10 ms. Each leader received 47,000 to 50,000 packets a second at both 3M and 6M orders/s, which kept its tunnel near two cores, so any steal made a queue. One
leader was also silent for 150 ms and was replaced. I first suspected accounts at their limits, but under 0.1% of the orders were held.

| Attempt | Result |
|---|---|
| A minimum send interval of 1 and 2 ms, with 24 gateways and 1 engine | The leader's packets fell from 52,000 to 23,000 and 15,000 a second. On that quiet machine p99 stayed at 16 ms, so it was not kept. It is untested on a busy one |
| Client batches of 4 ms, with 12 gateways | 18,000 packets a second. Starved backups then set the tail |

## Power loss

Each machine was first cut off, so that nothing told its peers, and restarted after 4 s. Times are in ms. No run had a violation.

| Machine of | 2 engines, 0.75M/s | 8 engines, 3M/s | 4 engines, 3M/s |
|---|---|---|---|
| An engine's leader: longest round trip | 303 | 2,616 | 1,020, and 1,543 during the catch-up |
| A gateway: outage of its accounts | Not recorded | 437 to 506 | 288 to 549, with a client timeout of 150 |
| The sequencer's leader: longest round trip | 153 | 162 | 167, and **13,122 `stream_gap` rejects** |

Eight of the nine faults cost no refusal. **Only two, both of the sequencer, stayed under 250 ms.** A group elects in 150 ms and a few round trips, and with 8 engines about 230 ms of orders were late. But its only
remaining backup had 50 to 60% steal, so the backlog lasted 5 s. The rejects, at three gateways, also came while the only backup had 50% steal. They began before `gap_timeout` could
expire, so probably a waiting cancel [ended the holds after 50 ms](../src/gateway/README.md#request-order); that is not confirmed. A gateway's clients need their `silence_timeout`,
300 ms by default, and then a login that fences every engine.

## 999,000 accounts

They logged in on 4,008 sessions in 12.6 s; half of the shards were done after 9.2 s. [The limit on logins in flight](failover-storms.md#logins-of-many-accounts) was in place. The load
of 3M orders/s that followed had 0.2% `stream_gap` rejects and a p99 of 1.2 to 3.0 s. Early shards traded while the others logged in, and 648 connections timed out.

## What was fixed

| Finding | Fix |
|---|---|
| At 10M orders/s one shard reported two undelivered executions of one order, and the same amount missing from `reserved`. They were of the last 0.3 s before it closed its sessions, while round trips took seconds | The bench had waited a fixed 300 ms. It now waits until the executions of earlier trades have arrived. [Reproduced below](#the-two-undelivered-executions) |
| A checker that fell behind fetched 1.2M sequences a second, less than the stream's rate. Its window stayed at the minimum, because it grew by the filtered bytes, and it slept in each round trip | It fetches as an account service does. In the last two clusters every check ended within 25 s |
| The load thread's 1 ms tick flushed every session, whatever `--batch-delay-us` was | It skips those with a flush pending |

## The two undelivered executions

Two shards loaded one cluster, and the first ended while the second traded on. The old wait was restored for the first run of each row.

| Gateways' input | Longest delay of an execution | The fixed wait of 300 ms | The present wait |
|---|---|---|---|
| From the engines, 600 ms late; the stream on time | 0.6 s | 16 and 19 P3 reports, in two runs | None, in two runs |
| Overloaded, on 2 or 4 CPUs | 0.3 to 1.2 s at the busy shard, and 0.07 to 0.26 at the first | None in three runs, whose final balances were not checked | Not run |
| Overloaded, with 10% loss and 40 ms of delay | 5.3 to 6.0 s at the first shard | None in two runs; the stream had gaps too | None, in two runs |

The first row has both symptoms of the original: executions that "never reached the client", and a final `reserved` that is lower by exactly their value. The gateway had
their trade reports from the stream, and the engine's responses were still on their way. With the present wait they all arrived, the last 600.97 ms after its trade. So an
engine's link that lags the stream by 300 ms is enough for the report, and no execution is lost then. Overload on one machine delayed executions by more than that,
but gave no report. The original run has no history, so that it had this cause remains an inference.

The bench now prints `execution_delay_ms`. Its wait had two more gaps, both with a lagging checker: the backlog used up the 20 s, and a trade report that was not read yet was not
awaited. The wait now starts once the checker has caught up.

## After the handover of slow replicas

One machine now [sustains 6M orders/s](capacity.md). It has no network between replicas, and tells a replica's peers of its crash, so two questions remain:

1. Now that a replica that lacks CPU time gives up its role, do separate machines carry 6M orders/s for 60 s, with no refusal and every shard checked?
2. Does a silent power loss at 3M orders/s then cost no refusal and under 250 ms?

Four engines did not carry 6M on these machines, so the cluster has 6 engines, 16 gateways and 8 load shards. It was used once, for 28 core-hours, with the quick build. Its 48
machines had 0 to 76% steal, so 11 of them ran the gateways. Round trips are in ms, as the range over the shards. No run had a violation.

| Run | Steal of the sequencer's replicas | Sent | p50 | p99 | Unavailable | Shards checked in full |
|---|---|---|---|---|---|---|
| 6M, 60 s | 1%, 45%, 55% | 5.99M | 23 to 76 | 786 to 2,228 | 20% | 8 of 8 |
| 6M, 60 s | 0%, 12%, 12% | 6.00M | 19 to 63 | 839 to 4,037 | 0.06%, mostly `expired` | 8 of 8 |
| 3M, 55 s, three power losses | 1%, 3%, 16% | 3.00M | 14 to 60 | 331 to 485 | 0.02%, all `stream_gap` | 4 of 6; [two lost engine logs](bugs/remote-log-trimmed.md) |

**Neither answer is yes.** In the first run the replica with 55% steal won an election at second 20 and led until second 44, because a handover needed both backups to be
faster than it. Nearly all refusals came in or just after that time. The second run had 11 changes of leader, and its refusals came in two periods of about 8 s.

| Power loss of | Longest round trip or outage, ms | Longest round trip in the three seconds before | Refusals |
|---|---|---|---|
| An engine's leader | 744 to 814 | 997 to 1,243 | They were ending; a gateway had 51% steal |
| A gateway | 468 to 784 | 208 to 290 | 0 |
| The sequencer's leader | 297 | 240 to 312 | 0 |

Without a fault, no second's longest round trip was under 187 ms. So these machines cannot resolve 250 ms, except that a gateway's loss exceeds it: its clients wait
300 ms for silence.

## What stands in the way

Steal time. Every gateway trades on every engine, and a session stops while its window at any engine is full, so the slowest machine sets the tail. A slow replica now [gives up its
role](starved-replicas.md), but a slow gateway keeps its sessions, and a group with two slow replicas has no fast quorum. Machines with dedicated CPUs were not available.

## The brief's fleet, with the speed work of 0.4.1

One machine has no network between replicas, tells a replica's peers of its crash, and cannot cap its disk. The questions:

1. Do 24 gateways and 8 engines on separate machines carry 3M orders/s for 60 s without a refusal, with every shard checked in full? Where does the tail come from?
2. What does a host's power loss cost in that run?
3. Does one machine carry 6M orders/s for 60 s when its disk is capped at 600 MB/s?

The smallest cluster for the first two has a machine for each gateway, replica and account service, and six for the load. The third needs one machine of 32 cores.

The 59 machines had 4 cores each, and the load machines 8. They were used once, for 23 core-hours, with the optimized build of e9e66c62. An idle round trip took about 2 ms.
No machine was chosen by its steal time. `benchmarks/multi_host.py` has the steps; the options were `--mtu 32768 --threads 2 --batch-delay-us 2000`, with a warm-up of 3 s.

| 3M orders/s for 60 s; cells are the median, 90% and last of 6 shards | No fault | An engine leader's power loss |
|---|---|---|
| Requests; violations; shards checked in full | 180M; 0; 6 | 180M; 0; 6 |
| Refused as unavailable | 0 | 43, all `stream_gap` |
| Round trip p50, ms; the network's limit is about 5, and the batches add 1 | 18, 48, 48 | 20, 26, 26 |
| Round trip p99, ms | 98, 246, 246 | 107, 175, 175 |
| Longest round trip, ms | 3,470, 6,270, 6,270 | 575, 636, 636 |
| The generator's send delay p99, ms | 5, 49, 49 | 7, 27, 27 |
| Login, s | 0.4, 0.6, 0.6 | 0.3, 0.5, 0.5 |
| Check after the load, s | 2, 7, 7 | 22, 23, 23 |
| View changes | 8 | 8 |

| % of CPU time without a fault: mean (maximum) | Machines | Computing | Kernel, mostly the tunnel's sends | Disk | Waiting for input | Steal |
|---|---|---|---|---|---|---|
| Gateway | 24 | 7 (8) | 27 (29) | 0 | 51 (64) | 16 (46) |
| An engine's first replica | 8 | 9 (12) | 34 (46) | 1 | 34 (41) | 22 (48) |
| Its second | 8 | 9 (13) | 25 (38) | 1 | 46 (64) | 19 (48) |
| Its third | 8 | 11 (15) | 26 (48) | 1 | 47 (73) | 15 (46) |
| Sequencer | 3 | 9 (10) | 24 (27) | 1 | 53 (62) | 12 (30) |
| Load and checker | 6 | 13 (17) | 35 (38) | 0 | 39 (48) | 13 (33) |

1. **The measured 60 s had no refusal, but the warm-up had.** One gateway [let 1,234 holds expire](bugs/holds-stall-a-session.md), and one of its sessions waited 6.3 s.
   **The tail is steal time.** A gateway's median round trip follows its machine's steal, from 14 ms at 1% to 36 ms at 47% (correlation 0.95), and its p99 from 68 to 144 ms (0.79).
   The p99 of about 65 ms that even quiet gateways had is shared, so it probably comes from the engines: in each of the worst seconds some replica had over 50% steal.
   Leaders that lacked CPU time handed over 13 times in the two runs.
2. **The power loss refused nothing when it happened.** The machine was cut off, lost its unsynced writes and its shared memory, and restarted after 5 s. The backups noticed after 150 ms.
   The longest round trip was 430 ms in that second, against 100 to 300 in the seconds before. The 43 refusals came 13 to 21 s later, in seconds in which gateways had 60% steal and
   just after the new leader had handed over; their cause was not traced. Four shards started 8 s late, so their load met the fault in its warm-up, whose refusals are not counted.
3. **Not answered.** The machine with a disk that can be capped did not carry 6M orders/s even without the cap: in runs of 8 and 25 s, with 0.8 and 1.3 CPUs of steal, its six background CPUs were full,
   and orders were refused. It also lacked the memory and the disk space to check 60 s. In those runs the subscriber missed 0.7 million live messages without a drop at its own sockets.
