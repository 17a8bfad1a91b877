# Traffic that the cluster was not placed for

## Problem

The bench's own workload is smooth, and its placement knows each instrument's and login's volume. On independent traces, 4b5ebc73 had an accept p99
of 70 µs to 290 ms. Those traces are not in the project, so `benchmarks/make_trace.py --kind` writes five kinds like them.

```sh
benchmarks/make_trace.py trace --kind requote-waves --row-count 10000000
benchmarks/trace_limit.py trace
benchmarks/time_budget.py --duration 2 -- --profile pinned --transport shm --client-transport shm --trace trace
```

## The limit

`trace_limit.py` sends a trace through ideal FIFO queues, with the bench's placement and the minimal path's costs in a backlog: 340 ns a request at
each of 8 gateways, with the responses, and 260 ns at each of 6 engines, on top of 1.6 µs without load. It has no stalls. The host's ticks alone gave the
minimal path a p99 of 12 to 15 µs, so the target of a trace is 20 µs, or twice its limit if that is more.

## Before: 6c060205

The optimized build, on 32 vCPUs with 8 gateways and 6 engines unless stated. Each trace has 10M rows, and no warm-up. Times are in µs, and a cell lists each run.
No run had a violation. The phases are means over the slowest 1% by accept latency; the first is the generator's own lateness, which accept latency omits.

| Traffic | Limit p99 | Steal, CPUs | Accept p50 | Accept p99 | Round trip p99 | Slowest 1%: schedule to send | To the leader | To the accept |
|---|---|---|---|---|---|---|---|---|
| The bench's own | | 0.04, 0.47 | 3.1, 3.8 | 28, 1,357 | 117, 2,381 | 20, 837 | 42, 3,509 | 38, 673 |
| The same; 9 gateways and 4 engines | | 0.08, 0.78 | 3.4, 4.2 | 41, 90 | 104, 301 | 9, 23 | 45, 748 | 52, 264 |
| `steady` | 3 | 0.12, 0.02 | 3.1, 2.8 | 136, 28 | 621, 158 | 65, 25 | 372, 67 | 326, 29 |
| `open` | 4 | 0.03, 0.06 | 3.0, 2.9 | 30, 27 | 298, 384 | 23, 114 | 115, 124 | 55, 37 |
| `open`, bursts 4 times as long | 146 | 0.17 | 3.2 | 76 | 2,022 | 180 | 270 | 52 |
| `at-limit` | 3 | 0.30, 0.15 | 3.9, 3.6 | 176, 36 | 339, 98 | 7, 7 | 737, 171 | 55, 21 |
| `cancel-waves` | 3 | 2.98, 0.05 | 4.3, 3.0 | 13,005, 36 | 16,998, 150 | 525, 7 | 18,486, 49 | 3,466, 240 |
| `cancel-waves`, 4 times as long | 3 | 1.41 | 3.1 | 998 | 2,893 | 142 | 2,972 | 555 |
| `requote-waves` | 4 | 0.43 | 3.2 | 499 | 973 | 7 | 1,040 | 729 |
| `hot-instrument`; 4M/s, 200,000 accounts | 81 | 0.01, 0.19 | 5.5, 8.7 | 224, 2,022 | 7,885, 4,966 | 83, 2,957 | 434, 6,894 | 12, 213 |

The typical order takes 1.6 to 2.6 µs to the leader and 1.1 to 1.9 from there, except in `hot-instrument` (3.5 to 5.7, and 2.0 to 3.1). The long `open` beats its
limit because the generator was late, which flattened the bursts. A first `requote-waves` had only replaces, which accept latency does not count; its p99 was 30 and 326.

For the run with the least steal of each kind:

| % computing / sending / waiting for input | Gateway | Leader | Responder |
|---|---|---|---|
| The bench's own | 34 / 18 / 48 | 36 / 7 / 57 | 28 / 12 / 60 |
| `open` | 30 / 15 / 55 | 28 / 5 / 67 | 21 / 9 / 69 |
| `at-limit` | 32 / 16 / 52 | 30 / 7 / 64 | 23 / 11 / 66 |
| `cancel-waves` | 30 / 16 / 54 | 28 / 6 / 67 | 23 / 11 / 66 |
| `hot-instrument` | 48 / 24 / 28 | 32 / 5 / 64 | 26 / 11 / 63 |

| [Why orders took over 20 µs](time-budget.md#causes), % of all, with each cause's backlog | All | A tick | A gateway's busy stall | Its page fault | A leader's busy stall | A responder's | No stall; before the leader |
|---|---|---|---|---|---|---|---|
| The bench's own | 1.51 | 0.45 | 0.19 | | 0.09 | 0.33 | 0.13 |
| `open` | 1.65 | 0.52 | 0.33 | | 0.25 | 0.10 | 0.18 |
| `at-limit` | 1.84 | 0.69 | 0.69 | | 0.12 | 0.02 | 0.19 |
| `cancel-waves` | 1.58 | 0.24 | 0.48 | | 0.31 | 0.31 | |
| `hot-instrument` | 10.77 | 0.78 | 3.62 | 3.36 | 0.47 | 0.78 | 1.50 |

No node on the order path waits for a CPU or a disk. The background threads use about 3 of their 4 CPUs, and wait for one three times as long as they run.

The gateways are the busiest nodes, and the slowest orders wait mostly before the leader. So the work goes to the gateway's cost for each request, its page faults
and its long steps, and then to the engines' backlog.
