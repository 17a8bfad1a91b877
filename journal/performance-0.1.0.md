# Performance of version 0.1.0

These were the figures of that release. [The manual](../docs/performance.md) has the current ones.

**The goal of 20 µs at p99 is not met.** At 3M orders/s, accept p99 is about 270 µs over UDP and
150 µs over shared memory. `pinned` sustains that rate. `fleet` at 3M, and `pinned` at 6M, carry their
load without a refusal, but exceed the 2 ms round trip that a sustained rate allows.

## Method

All figures come from 32-vCPU AMD EPYC virtual machines that also ran the load generator and its
checker. A cache miss costs about 190 ns there, and stalls over 20 µs take 1 to 4% of a busy CPU.
`kestrel doctor` measures another host. [Load and fault testing](../docs/bench.md) defines each figure.

- Times are in µs. The workload makes 0.44 trade reports an order.
- Accept latency starts at the client's clock just before `send`, 4 to 5 µs before the kernel's
  receive timestamp. It ends when a replica has committed and applied the order's whole batch.
- At 3M orders/s a session collects requests for 200 µs, and acks are
  [paced](pacing.md). Only the round trip includes those waits.
- Generated instruments are placed on engines, and logins on gateways, by expected volume. Account ids
  are consecutive, which makes their lookup cheaper.
- `pinned` multicasts the whole stream. In `fleet`, each gateway gets only its own accounts' events.
- Unless stated, a run had no violation, wrong refusal or `unavailable` request.

## Against the baseline and the floor

The baseline is commit `93f446e`, the first complete system. It ran alternately with `d883d80`, three
times each; cells give the median and range. Each commit used its own load generator, and the
baseline's has no batch delay or placement, so the gain is not the servers' alone. The baseline's
`pinned` had ten gateways and three engines.

```sh
kestrel bench --profile fleet --rate 3e6 --duration 8 --seed 1
kestrel bench --profile pinned --transport udp --rate 3e6 --duration 8 --seed 1
```

| | `fleet` UDP, 300,000/s | `fleet` UDP, 3M/s | `pinned` UDP, 3M/s | `pinned` shm, 3M/s |
|---|---|---|---|---|
| Accept p50 | 64 (57–67) | 237 (214–269) | 95 (91–98) | 33 (33–33) |
| **Accept p99** | 186 (178–189) | 646 (614–704) | 272 (259–314) | 147 (142–165) |
| Accept p99.9 | 285 | 1,050 | 474 | 358 |
| Worst second's p99 | 198 | 819 | 358 | 240 |
| Worst gateway's p99 | 211 | 749 | 333 | 227 |
| Under 20 µs | 0% | 0% | 0% | 11% (10–11) |
| Round trip p50, p99 | 291, 723 | 1,037, 1,971 | 858, 1,638 | 602, 1,318 |
| Stage p50, p99: socket wait (a lower bound) | 15, 92 | 78, 379 | 35, 172 | 14, 101 |
| Risk check, for a whole batch | 1, 15 | 13, 84 | 12, 63 | 4, 45 |
| Transit to the leader | 18, 77 | 58, 230 | 23, 80 | 2, 11 |
| Commit and apply | 21, 87 | 62, 321 | 20, 103 | 7, 31 |
| Baseline accept p50, p99 | 518, 1,664 | Overloaded at 2.4M/s | 973, 0.7 s; overloaded | 146, 2,176 |
| Baseline round trip p99 | 1,920 | 6.1 s | 0.7 s | 133 ms |
| Floor p50, p99 | | 78, 172 | 46, 139 | 1.2, 13 |

The floor is the best of six interleaved runs of a probe that passes 64-byte messages through a leader
and two backups, with no clients, bursts, risk check, matching or disk. What remains above it is mostly
the gateways' system calls; [the journal](ingress-priority.md) has the profile.

![Latency against rate](latency-0.1.0.png)

The plot has single 4 s runs of the same commit on another machine of this kind, which was faster: at 3M
orders/s, accept p99 was 550, 179 and 94. `python3 benchmarks/plot_latency.py build/release/kestrel latency.png`
draws it.

## Long runs

Runs of 60 s unless stated. Rows marked * are of `9c1ccbd`, with ten gateways in `pinned`; the others are of `d883d80`.

| Profile, transport, orders/s | Accept p50 | p99 | Round trip p99 | Sustained |
|---|---|---|---|---|
| `pinned`, UDP, 3M | 84 | 406 | 1,741 | Yes |
| The same, 10 minutes * | 72 | 330 | 1,459 | Yes |
| `pinned`, shm, 3M | 37 | 323 | 1,587 | Yes |
| `pinned`, UDP, 4M | 117 | 749 | 2,765 | No |
| `pinned`, UDP, 6M, with the options below | 157 | 947 | 3,328 | No |
| The same * | 146 | 768 | 2,458 | No |
| `fleet`, UDP, 3M, two runs | 262, 243 | 986, 870 | 2,739, 2,509 | No |

```sh
kestrel bench --profile pinned --gateways 9 --fanout partitioned --rate 6e6 --duration 60
```

The round trip is the only condition that the last four rows miss. At 6M, the load generator's own delay is half of
it. One `fleet` run had a leader change without a fault. While the hypervisor withheld CPU time,
accept p99 was 14 to 22 ms in `fleet`, over shared memory and at 6M alike, and 0.02% were refused at 6M.

The 10-minute run checked 1.8 billion orders, through 2,565 checkpoints and no leader change. Its worst second's
accept p99 was 749. Memory and disk were flat. Peak memory was 112 MiB for a gateway, 220 for an engine and 328 for a
sequencer; these nodes reserve a 96 MiB heap at startup, which would hide slower growth.

## Overload

The load generator cannot offer twice the capacity of three engines, so these three runs use one:
`kestrel bench --profile pinned --engines 1 --rate 1.5e6 --surge 7e6:1:2 --duration 5 --warmup 1`.

| Surge | Goodput, million orders/s | Normal after, ms |
|---|---|---|
| 3.5M/s, just above capacity | 2.7, 3.3, 2.6 | 400, 400, not within 2 s |
| 7M/s | 2.7, 3.0, 2.8 | 400, 100, 800 |

Rejects are immediate, and start once a backlog has lasted 200 ms. At 7M/s, accept p99 was 128 to 197 ms.

## Other shapes

`pinned --gateways 10`, UDP, 3M orders/s unless stated; three 2 s runs of `9c1ccbd`. Cells give the median of the
three, and the last column the run during which the hypervisor withheld CPU time.

| Options | Accept p50 | p99 | Round trip p99 | Accept p99 on the busy host |
|---|---|---|---|---|
| None | 78 | 333 | 1,498 | 410 |
| `--rate 1000` | 40 | 81 | 130 | 109 |
| `--workload hot-account` | 86 | 288 | 1,370 | 19 ms |
| `--workload hot-instrument` | 78 | 355 | 1,562 | 2,662 |
| `--workload cancel-heavy` | 69 | 317 | 1,395 | 17 ms |
| `--workload deep-book` | 98 | 371 | 1,613 | 4,147 |
| `--mtu 1500` | 115 | 454 | 1,690 | 6,195 |
| `--fanout unicast` | 71 | 262 | 1,408 | 3,482 |
| `--fanout partitioned` | 70 | 275 | 1,382 | 1,011 |
| `--sessions per-account --rate 100000` (40,000 connections) | 34 | 211 | 4,659 | 461 |

## Recovery

`kestrel bench --profile P --rate 3e6 --fault NAME` at `9c1ccbd`. Cells give the longest outage in ms, and then the
accept p99 of the accounts that stayed logged in. `pinned` had ten gateways and two runs; `fleet` had one.

| Fault | Target | `pinned` | `fleet` | `pinned` on a busy host |
|---|---|---|---|---|
| None | | 346, 266 | About 580 | 349 |
| `engine-crash` | 100 ms | 70, 91; 390, 1,114 | 86; 7,782 | **137**; 27 ms |
| `engine-pause` | 100 ms | 87, 90; 621, 422 | 63; 14 ms | 73; 6,246 |
| `sequencer-crash` | 100 ms | 6, 5; 307, 307 | **162**; 14 ms | **101**; 3,891 |
| `sequencer-pause` | 100 ms | 5, 6; 342, 275 | | 7; 435 |
| `backup-crash`, with an empty disk | p99 within 2x | 4, 3; 371, 256 | 19; **3,789** | 20; **1,216** |
| `stream-loss` of 1% | p99 within 2x | 3, 3; 272, 314 | 6; 582 | 7; 358 |
| `gateway-crash` | 250 ms, 2x | 15, 17; 336, 314 | 17; 582 | 24; 563 |
| `gateway-pause` | 500 ms, 2x | 311, 312; 390, 416 | 327; 614 | 316; **1,664** |
| `login-storm` of 40,000 accounts | 1 s, 2x | 84, 75; 346, 362 | 329; 672 | 208; **4,147** |
| `cluster-crash`, one run | 10 s | 1,141 | 5,154 | |

`pinned` meets every target on a quiet host. `fleet` misses those for replicas: its second backups and sequencer
share two CPUs, and one of them has to take over from there. In three other runs of nearly the same build, it
needed 91 to 162 ms after `engine-crash` and 117 to 189 ms after `sequencer-crash`.

## In process

`build/release/risk_benchmark` and `engine_benchmark`, with 40,000 Zipf-skewed accounts; medians of three runs.

| Operation | Time | Target |
|---|---|---|
| Risk check, 8 orders a read; 1 a read | 13.4 ns; **20.9 ns** | 20 ns |
| Trade report | 8.5 ns | 10 ns |

On a busy host these take up to twice as long. `allocation_test` checks that the order path does not
allocate.

Matching, on a 3.2 GHz Zen 5 whose last-level cache other tenants share; median and range of three runs.
A cold command follows the eviction of 64 KiB. The target of 10M requests/s is met only in the best run.

| Benchmark | Operation | Time |
|---|---|---|
| `engine_benchmark` | A request, 20 a command | 108 ns (78–132): **9.3M/s** |
| | A request, 1 a command | 172 ns (144–373) |
| | A request with 1.1 million resting orders, 20 a command (one run) | 357 ns |
| | A cold command of 3 requests; of 20 | 0.70 µs (0.56–0.91); 2.9 µs (1.7–3.4) |
| `node_benchmark` | A request in a whole backup, without sockets | 163 ns (143–201) |

`engine_benchmark --benchmark_filter=pauses` has 400,000 accounts and 2.3 million resting orders. No
command of 20 orders and cancels took over 0.1 ms. These operations stop an engine for longer (one run):

| Operation | Time |
|---|---|
| Closing a gateway's channel, without orders to cancel | 1.3 ms |
| Login, or mass cancel, of an account with 173,000 orders | 46 ms; 72 ms |
| Market close | 1.0 s |
| Loading a checkpoint | 1.3 s |

A stop above `leader_timeout` can cause an election. An account's open-order limit bounds the second row.

## Durability

`kestrel bench --profile pinned --gateways 10 --durability fsync --rate R --warmup 1 --duration 2`; the median and
range of three runs of `d4d585d`, in ms. Twelve replicas share one virtual disk, on which one writer's
sync takes 0.19 ms and 24 writers' take 0.72.

| Orders/s | Accept p50 | Accept p99 | Round trip p99 | Accept p50, p99 of `d4ddabd`, one run |
|---|---|---|---|---|
| 1,000 | 0.6 (0.6–0.8) | 1.2 (1.2–4.4) | 1.3 | 2.7, 10 |
| 300,000 | 2.2 (1.7–2.4) | 4.6 (4.1–6.8) | 4.9 | 8.7, 47 |
| 1M | 2.4 (2.3–2.7) | 6.2 (6.1–12) | 6.7 | 115, 377; overloaded |
| 2M | 3.1 (2.8–4.2) | 13 (9.5–51) | 14 | 400, 1,101; overloaded |
| 3M; one run refused 0.1% | 4.3 (4.2–5.7) | 23 (15–93) | 23 | |

Only the first rate met the 2 ms limit of a sustained rate, in two runs. Figures depend on the hypervisor's
load: on a busy host, p50 at 1M was 11 ms, and 99 requests were refused.
[The journal](fsync-commit.md) compares the designs.

In the default mode the cluster writes about 220 bytes an order. Its storage threads use 0.5 of a CPU
at 3M orders/s and 1.0 at 6M.

## Against a central check

[The alternatives](../benchmarks/central_check/README.md) reserve each order at a central service,
which has an extra CPU, no replica and no network between it and the gateways.

```sh
python3 benchmarks/central_check/compare.py build/release
```

`pinned --gateways 10`, UDP, `d4d585d`; medians of three alternating, verified 3 s runs. A cell has accept p50;
accept p99 with its range; and round-trip p99.

| Orders/s | In the gateway | C++ service | Redis script | Redis command |
|---|---|---|---|---|
| 300,000 | 38; 120 (115–122); 736 | 88; 224 (181–246); 845 | 832; 1,510 (1,498–1,715); 1,920 | 208; 394 (390–410); 998 |
| 1M | 63; 187 (178–218); 1,190 | 162; 307 (275–314); 1,306 | Overloaded | Overloaded |
| 3M | 104; 246 (246–266); 1,715 | 178; 368 (339–422); 1,818 | Overloaded | Overloaded |
| Sustained for 3 s | 4.07M | 3.83M | 0.30M | 0.69M |

- **The target of half the C++ service's p99 or twice its rate is not met.** Accept p99 is 54 to 67% of
  the service's. Both reach the round-trip limit near 4M orders/s, where the service is not the
  bottleneck.
- The target of ten times the Redis script's rate is met, at 13 times. Against the same operation as a
  plain Redis command, the factor is 6.

## Beside 22a83c2

The two alternated at 3M orders/s with TCP clients. Times are in µs, for each run.

| Profile | Between nodes | Code | Accept p50 | Accept p99 | Round trip p99 |
|---|---|---|---|---|---|
| `pinned` | Shared memory | 0.1.0 | 41, 33 | 429, 200 | 1,792, 1,254 |
| | | 22a83c2 | 28, 28, 28 | 123, 125, 117 | 2,253, 1,574, 1,664 |
| `pinned` | UDP | 0.1.0 | 94, 82 | 365, 266 | 1,690, 1,498 |
| | | 22a83c2 | 102, 88, 100 | 294, 269, 291 | 2,074, 1,997, 1,946 |
| `fleet` | UDP | 0.1.0 | 285, 230 | 960, 627 | 2,637, 1,971 |
| | | 22a83c2 | 368, 355 | 1,472, 1,421 | 4,403, 4,301 |
