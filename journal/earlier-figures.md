# Figures of earlier code

[The manual](../docs/performance.md) has the current figures, and the method. Times are in µs unless stated.

## The skeleton and the first commit

These ran at 3M orders/s on machines of the same kind, but not alternately with 0.4.1.

| Code | Links | Accept p50 | Accept p99 | Round trip p99 | Runs |
|---|---|---|---|---|---|
| The skeleton | Shared memory | 1.7, 1.8, 1.6 | 12.5, 15.2, 12.4 | 38, 48, 41 | Three of 60 s, with 8 gateways and 6 engines |
| 93f446e | TCP and shared memory | 146 | 2,176 | 133,000 | Median of three of 8 s, with 10 gateways and 3 engines |
| 93f446e | TCP and UDP | 973 | 700,000 | 700,000 | The same; overloaded |

The *skeleton* is a discarded prototype of the order path alone. It has the risk check, replication, matching and logs, but no sessions, recovery, checkpoints or feed, so it shows what the host allows.
Commit 93f446e is the first complete system. It ran with its own load generator, which neither batched requests nor placed them by volume, so the gain is not the servers' alone.

## Release 0.4.0 on separate machines

These rates are of release 0.4.0's quick build, with up to 76% steal time. Round trips are the slowest load machine's. Unless stated, a row is the best run of its size; [Scaling](scaling.md) has every run.

| Gateways, engines | Orders/s | Seconds | Round trip p50, ms | p99, ms | Unavailable |
|---|---|---|---|---|---|
| 3, 1 | 2.6M | 10 | 8 | 116 | 0 |
| 6, 2 | 3.2M | 10 | 9 | 26 | 0 |
| 12, 4 | 7.0M | 10 | 27 | 1,835 | 0 |
| 24, 8 | 9.4M, scaled from 10 of 12 load shards | 20 | 45 | 2,228 | 0.008% |
| 16, 6; both runs | 6.0M | 60 | 76, 63 | 2,228, 4,037 | 20%, 0.06% |
| 24, 8; all three runs | 6.0M | 60 | 22, 17, 14 | 1,586, 459, 120 | 0.8%, 0.2%, 0 in 11 of 12 shards |

Each doubling gave 1.5 times the rate on average, because the slowest machine set it. No part was near its limit at 10M orders/s:

| Part | Load at 10M orders/s | Measured limit | Headroom |
|---|---|---|---|
| The sequencer leader's link | 251 MB/s | 405 MB/s | 1.6 times |
| The busiest engine | 1.4M orders/s | 3.0M | 2.1 |
| A gateway | 0.4M orders/s | At least 1.0M | 2.4 |
| The sequencer leader's event loop | 34% busy | | 2.9 |
| An account service's event loop | 17% busy | | 5.8 |
| The sequencer's disk | 179 MB/s | Not measured | |
