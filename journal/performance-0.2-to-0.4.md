# Figures of 0.2.0, 0.3 and an early 0.4.0

[The manual](../docs/performance.md) has the current figures and the method. `pinned` had 9 gateways and 4 engines with shared-memory clients.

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
