# Figures of 0.2.0, 0.3 and an early 0.4.0

[The manual](../docs/performance.md) has the current figures and the method. `pinned` had 9 gateways and 4 engines with shared-memory clients.

## 0.4.0, while the checker ran beside the load

Times are in µs. The first row alternated with 0.3.1, whose accept p50 was 4.8, 4.2 and 3.8, whose p99 was 181,862, 51 and 46, and whose round trip p99 was 185,139, 227 and 221.
Its first run had a noisy host and refusals.

### At 3M orders/s

| Links; gateways, engines | Seconds | Accept p50 | Accept p99 | Round trip p99 | Feed delay p99 |
|---|---|---|---|---|---|
| **Shared memory; 9, 4 (`pinned`)** | 60 | 3.6, 3.6, 3.4 | 34, 38, 35 | 146, 154, 130 | |
| The same, in another series | 60 | 3.6, 3.5 | 63, 30 | 227, 142 | 538, 499 |
| The same | 25 | 3.6, 3.6, 3.5 | 40, 39, 33 | 152, 170, 146 | 538, 550, 442 |
| Shared memory; 8, 5 | 25 | 3.6, 3.5, 3.4 | 71, 42, 31 | 230, 181, 157 | 800, 787, 659 |
| The same, without the feed | 15 | 3.3 | 27 | 149 | |
| TCP and UDP; 11, 3 (`pinned`) | 8 | 97 | 301 | 1,946 | 237 |
| TCP and UDP; 24, 8 (`fleet`) | 5 to 8 | 378, 346, 307 | 2,790, 1,370, 1,229 | 6,246, 3,994, 4,045 | 6,963, 480, 646 |

The feed's median delay in the second and third rows is 61 to 76, and the subscriber lost no message in any row. Its aim of 100 at p99 is not met: two
standbys share a CPU. The feed costs 1.0 background CPUs and 0.6 at the standbys.

### Other rates and links

`pinned` without the feed, in runs of 2 to 12 s.

| Links; orders/s | Accept p50 | Accept p99 | Round trip p99 |
|---|---|---|---|
| Shared memory, with 7 gateways and 6 load CPUs; 6M | 7.6 | 63 | 448 |
| TCP and shared memory; 3M | 25, 25 | 106, 92 | 1,229, 1,229 |
| TCP and UDP; 1M | 64, 53 | 168, 154 | 1,075, 973 |
| Shared memory with `fsync`; 300,000 | 1,152 | 10,445 | |

Offered 6M orders/s with the feed, the profile carried 4.6M, and one run of 60 s without it did not end in 90. With `fsync` it carried 2.4M of 3M.
The Python client sends 22,000 to 25,000 orders/s.

### What stands in the way of 20 µs

At most 1% of the orders may be slower. [The journal](time-budget.md) has the whole budget.

| % of orders over 20 µs, by cause | 9 gateways, 4 engines | 8 and 5 | The skeleton |
|---|---|---|---|
| The host's tick stops every vCPU for about 50 µs | 0.2 | 0.2 | 0.05 |
| The orders that were due meanwhile arrive together | 0.6 to 0.9 | 0.5 to 0.7 | 0.3 to 0.4 |
| One node stalls, nearly always because the host withholds its vCPU | 0.9 to 1.5 | 0.8 to 1.7 | 0.2 to 0.3 |
| The workload's bursts, at 9M orders/s | 0.5 to 0.6 | 0.2 | 0 |

The skeleton needs half the time for each order. Five engines drain a backlog
sooner, but leave too little CPU time for the checker on a busy host.

**The host decides the tail.** It withheld 0.01 to 0.21 CPUs in the runs of the first table. At 0.2 to 0.8, accept p99 was 90 to 1,200. At 1.2 to 2 it
was 2 to 39 ms, and two of three runs refused orders.

## 0.4.0, while the responder published the feed

Three alternating runs of 30 s in
`pinned` on shared memory, with the optimized build, had no refusal or violation. The host was noisy in the first round for 0.4.0,
and in the second for 0.3.1.

| Version, in µs | Accept p50 | Accept p99 | Round trip p99 |
|---|---|---|---|
| 0.4.0 | 4.3, 3.6, 3.7 | 634, 81, 72 | 111,411, 298, 304 |
| 0.4.0 with `feed.enabled = false` | 3.7, 3.4, 3.0 | 85, 38, 25 | 243, 171, 128 |
| 0.3.1, which has no feed | 4.1, 4.6, 3.9 | 53, 448, 64 | 243, 794, 256 |

The feed's p99 behind the private report was 518, 5.4 and 9.4 ms, and the bench's subscriber missed 0.1 to 0.9 million live messages.
With the feed, the bench also reported growing memory on 2 to 8 nodes.

## The host

**The host decides the tail.** In two of the three rounds below, the hypervisor withheld 1 to 4% of the CPU time. Accept
p99 at 3M orders/s was then 0.6 to 138 ms, and three of six runs refused orders, up to 600,000. Version 0.3.0 fared alike, with
0.2 to 113 ms and up to 1.2 million refusals. At 13%, version 0.2.0 had up to 1.4 s and 14 million. No run had a violation.

## 0.3.1 at 3M orders/s

| Profile | Clients | Between nodes | Seconds | Accept p50 | Accept p99 | Round trip p99 | The same in 0.3.0 |
|---|---|---|---|---|---|---|---|
| `pinned` | Shared memory | Shared memory | 60 | 3.9 | 52 | 192 | 4.0; 54; 240 |
| `pinned` | TCP | Shared memory | 10 | 32 | 139 | 1,818 | 31; 142; 1,792 |
| `pinned` | TCP | UDP | 10 | 110 | 323 | 2,227 | 99; 326; 2,227 |

The two versions alternated, and the runs resolve no difference between them. The host's speed varies between series:
0.3.0 had a p99 of 29 to 42 in the first row in another. In an earlier one, 0.2.0 had 24 and 31 there, and 246 and 269 in
the third row. Commit 22a83c2 had 22 and 194, and 26 to 38 and 259 to 282 in yet another.

**All figures below are of 0.2.0**, from that earlier series.

| Profile | Clients | Between nodes | Seconds | Accept p50 | Accept p99 | Round trip p99 | The same at 22a83c2 |
|---|---|---|---|---|---|---|---|
| `fleet` | Shared memory | Shared memory | 10 | 20, 20 | 120, 150 | 218, 240 | 20; 131; 181 |
| `fleet` | TCP | UDP | 10 | 278, 269 | 1,242, 934 | 3,686, 2,970 | 278; 1,280; 4,045 |

On the same kind of machine, a minimal order path without sessions,
recovery or checkpoints had a p50 of 1.5 and a p99 of 17.

## Other rates and shapes

`pinned` on shared memory, in runs of 5 to 10 s, at 3M orders/s unless stated. The last four rows are of the
accounts beside those that the option stresses.

| Options | Accept p50 | Accept p99 | Round trip p99 |
|---|---|---|---|
| `--rate 1e6` | 2.6, 2.8, 2.6 | 25, 31, 23 | 62, 73, 63 |
| `--rate 4.5e6` | 6.4, 6.8, 6.2 | 298, 422, 211 | 7,680, 10,547, 1,357 |
| `--workload at-limit` | 2.8, 2.3 | 22, 21 | 94, 98 |
| `--workload large-books` | 3.2 | 117 | 474 |
| `--workload sweeps` | 3.2 | 208 | 1,075 |
| `--noisy-client` | 3.3 | 234 | 7,680 |

The sweeping accounts' own p99 was 9 ms, and the noisy client's 233 ms.

With `--durability fsync`, TCP and UDP at 300,000 orders/s, accept p50 was 1.2 to 1.3 ms and p99 2.4 to 3.2 ms in three
runs. Twelve replicas shared one virtual disk.

## Recovery

`pinned` on shared memory at 3M orders/s, with `--fault NAME`; one run each.

| Fault | Target, ms | Longest outage, ms | Accept p99 of the run |
|---|---|---|---|
| `engine-crash` | 100 | 7.3 | 133 |
| `engine-pause` | 100 | 54 | 214 |
| `sequencer-crash` | 100 | 4.1 | 23 |
| `sequencer-pause` | 100 | 1.4 | 19 |
| `gateway-crash` | 250 | 80 | 20 |

A crashed replica's peers on the same host learn of the crash at once. On separate hosts a crash takes as long as a pause.
After an engine fault, a replica that shares its CPU serves orders, which raises the tail.
