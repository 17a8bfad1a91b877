# What the fixes of 0.4.1 cost the order path

Each bug's file has its own cost. This entry has their sum on the main job, against 4b5ebc73, in alternating runs on an otherwise idle
32-vCPU AMD EPYC virtual machine:

```sh
scripts/build-optimized
build/optimized/kestrel bench --profile pinned --transport shm --client-transport shm --rate 3000000 --duration 10
```

| Commit | Accept p50, µs | Accept p99, µs | Round trip p99, µs | Gateway, ns a request | Engine replica 0, ns a request |
|---|---|---|---|---|---|
| 4b5ebc73 | 3.0, 3.0, 2.8 | 21.0, 21.8, 24.2 | 147, 123, 96 | 1,355, 1,450, 1,316 | 434, 446, 409 |
| a401f88c | 2.9, 2.9, 2.6 | 24.0, 19.6, 23.6 | 120, 147, 134 | 1,328, 1,363, 1,244 | 443, 418, 399 |

a401f88c has the fixes of the engine's aborts and scans, of read errors, and of controls behind slow syncs. No run had a violation, a
wrong refusal or an election. The differences are within the spread of the runs.

## The later fixes

Six alternating runs of the same command, with `--warmup 2`, on a virtual machine whose host withheld 0.7 to 11 CPU-seconds a run. The last three columns are medians of `node_benchmark`'s replays, in ns.

| Commit | Accept p99, µs | Gateway | Engine | Sequencer |
|---|---|---|---|---|
| 24cc06c4, after the speed work | 1,421, 34, 33, 162, 608, 128 | 353 | 197 | 129 |
| c0751260 | 61, 27, 58, 342, 240, 46 | 351 | 194 | 130 |

The tails followed the withheld time, and no run met 20 µs or had a violation. Four earlier runs of 20 s, on a quieter host, had 20.8, 24.4, 20.4 and 36.0 µs at 24cc06c4, and 29.6, 19.0, 29.2 and 172.8 at
e7a2522e. Their replays suggested a cost of 7% at the gateway and 10% at the engine, which these six did not confirm.

## The release

Four alternating runs against 0.4.0, on a host that withheld under 0.7 CPU-seconds a run: 20 s at 3M orders/s after 2 s of warm-up, and then a cluster with `--warmup 11 --duration 4 --fault sequencer-pause`.

| Commit | Accept p50, µs | Accept p99, µs | Outage at the pause, ms |
|---|---|---|---|
| 4b5ebc73 | 2.35, 2.55, 2.2, 2.15 | 23.8, 25.4, 15.4, 16.0 | 5, 5, 2, 4 |
| ea104e2d | 2.25, 2.05, 2.05, 2.0 | 22.0, 19.8, 14.8, 14.0 | 1, 1, 1, 4 |

No run had a violation or a refusal. Between c0751260 and bf9ad49e, the replays' medians went from 348, 195 and 127 ns to 347, 196 and 125. That comparison also showed
[a slow failover](bugs/pinned_sequencer_fails_over_slowly.md), which ea104e2d fixes.
