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

## The changes

[The gateway's layout](gateway-layout.md), [its steps](gateway-steps.md), [the engine's steps](engine-steps.md) and [the written bytes](written-bytes.md) have each change's own gain, and what lost.
`cluster init` now writes 8 gateways and 6 engines for ring clients, as the bench does. It had kept CPUs for a checker that a real cluster lacks; the first table shows what that layout cost.

## After: beside 4b5ebc73

The optimized builds alternated on a machine that ran nothing else, with the feed and the record on. The code is that of e9e66c62. Each round had new traces, with seeds 21 to 23 and bursts of 1, 2 and 4 times the length.
No run had a violation or a refusal. The first round of 4b5ebc73 had up to 0.2 CPUs of steal, and all others at most 0.05. Each release ran its own generator, and the newer one sends a trace faster.

| Traffic | Limit p99 | Accept p99: 4b5ebc73 | Now | Target | Round trip p99: 4b5ebc73 | Now |
|---|---|---|---|---|---|---|
| The bench's own, 60 s | | 56.0, 19.8, 21.2 | 25.6, 19.4, 18.2 | Met twice | 243, 136, 86 | 125, 115, 98 |
| `open` | 3, 10, 76 | 31.6, 24.0, 22.0 | 23.2, 30.8, 21.4 | Met once | 368, 486, 2,765 | 227, 304, 3,226 |
| `at-limit` | 3, 3, 3 | 61.6, 28.0, 27.6 | 21.4, 23.4, 23.8 | Missed | 107, 79, 75 | 82, 74, 82 |
| `cancel-waves` | 3, 3, 3 | 22.6, 15.4, 23.4 | 14.6, 17.2, 13.4 | Met | 190, 114, 165 | 85, 84, 250 |
| `requote-waves` | 4, 5, 7 | 24.0, 17.2, 29.6 | 19.6, 15.8, 18.2 | Met | 168, 221, 486 | 82, 230, 506 |
| `hot-instrument` | 82, 99, 53 | 64.0, 55.2, 46.8 | 32.4, 48.8, 40.4 | Met | 742, 614, 621 | 666, 736, 602 |

- **The two releases' ranges overlap for every kind but `at-limit`.** `hot-instrument` lost its gateways' page faults, which had made 1.0 to 1.2% of its orders slow.
- **A result below its limit is the generator's.** Its five threads cannot send those bursts on time, so the wait moves from the accept latency to the round trip. That holds for the third `open` and for `hot-instrument`.
- **These traces are milder than the independent ones,** on which 4b5ebc73 had 70 µs to 290 ms. They do not show that those would now meet the target.

| The bench's own, 60 s | 4b5ebc73 | Now |
|---|---|---|
| Accept p50 | 3.4, 2.8, 2.4 | 2.8, 2.5, 2.4 |
| Slowest 1%: schedule to send; to the leader; to the accept | 20, 23, 26; 234, 51, 51; 141, 28, 24 | 33, 40, 37; 78, 120, 73; 42, 29, 46 |
| Gateway: % computing / sending / waiting, in the second round | 32 / 19 / 50 | 29 / 16 / 55 |
| Leader | 34 / 5 / 61 | 31 / 6 / 63 |
| Responder | 24 / 12 / 64 | 24 / 12 / 64 |
| Busy ns a request: gateway | 1,481, 1,339, 1,132 | 1,376, 1,201, 1,149 |
| Responder | 877, 722, 652 | 747, 724, 671 |
| Over 20 µs, % | 2.39, 0.97, 1.08 | 1.39, 0.95, 0.86 |
| Of those, a tick and its backlog | 0.63, 0.48, 0.57 | 0.76, 0.49, 0.50 |
| Written bytes an order | 140, 140, 140 | 94, 95, 94 |
| Feed messages missed live | 131,770, 279,095, 0 | 0, 0, 0 |

## What stands in the way

- **A tick of the host and its backlog make 0.3 to 1.0% of all orders slow,** of an allowance of 1%. It is the largest cause in most runs, and no change shortened it. Three orders of work after a stall gained nothing.
- **The gateway was not redesigned, and still costs 1,150 to 1,380 ns against 800.** Its accounts and orders are only about 400 ns of that; the rest is spread over rings, sessions, the channel and the stream.
- **An order at its account's limit needs two round trips,** usually at two engines, so it probably meets a tick twice as often.
- The host's speed drifts by a quarter within minutes, which is more than any of these changes gained.
