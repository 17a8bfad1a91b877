# An engine's long steps, and its cost for each request

## Problem

With [uneven traffic](uneven-traffic.md), `leader_busy_stall`, `responder_busy_stall` and their backlogs were 0.4 to 2.4% of all orders. Those causes do not tell a long step
from a stop of the virtual CPU. A responder was also thought to need 560 ns a request [in a backlog](backlog-cost.md), against the minimal path's 260.

## Method

Equal runs differ by 15% in ns a request, which hides every change below. So a temporary probe timed each step with the time-stamp counter, counted its requests,
and **switched between up to eight variants every 4 ms within one run**. Variants then share their CPUs, neighbors and books, and agree within about 1%. The figures include the
probe's own clock readings, and omit steps that took over 15 µs plus 0.6 µs a request. The engine, the channels and replication were compiled with Clang at `-O3`, without a profile.
The machine was a busy virtual one with 32 vCPUs. Each run used 16 of them, in `pinned` on rings:

| Load | Gateways, engines | Requests/s | Traffic |
|---|---|---|---|
| Light | 3, 2 | 1.1M | The bench's own, with 15,000 accounts |
| Large | 6, 1 | 1.4M | The bench's own, with 40,000 accounts and 600 instruments |
| Hot | 6, 1 | 1.9M | A `hot-instrument` trace, with 100,000 accounts and 120 instruments |

## Long steps

Steps a second of one responder, before the changes, in a full-size run of `open` with fourfold bursts. The leaders, `at-limit` and `cancel-waves` are alike.

| Step | 5 to 10 µs | 10 to 20 | 20 to 80 | Remark |
|---|---|---|---|---|
| Apply | 225 | 39 | 70 | Up to 20 µs these are batches, at 330 to 380 ns a request. The longer ones have about 10 requests, at 2,500 to 3,100 ns each |
| The replica's timers, with the log's writes | 18 | 1 | 1 | |
| The feed's sink | 1 | 0 | 1 | |

The responder applied for 17% of the time, so the host's 250 ticks a second alone explain about 42 of those 70. **The busy stalls are mostly the host's, or ordinary batches of a backlog.**
In 20 s of the light load with 40,000 accounts, a checkpoint's start took 18 µs, and its copying 1.9 µs a step. No step of the engine's own was worth bounding.

At full size, a responder's whole round took 890 to 950 ns for a lone request, 400 to 510 a request for 8 to 15, and 360 to 440 for 32 or more. No instruction had 2% of the samples.

## Changes

Each cell has three runs, in ns a request. Each row's baseline has the rows above it.

| Change | Responder's round | Leader's apply |
|---|---|---|
| A lone request is prefetched too. Its misses were assumed to overlap | Light, lone: 1,041, 996, 1,027 to 961, 921, 951. Hot: no change | Light: 453, 447, 450 to 428, 425, 427 |
| The last command of a poll takes the flush's time, and reads no clock | Light, lone: to 939, 896, 935. Hot, lone: 992, 918, 911 to 971, 893, 877 | |
| A command is passed by reference, and its result is built once. The copy defeated store forwarding | Hot: 457, 429, 436 to 448, 421, 431 | Hot: 260, 266, 258 to 255, 256, 252 |
| A new order's two predecessors are prefetched, and a cancel's account and a second maker are not | Large, 16 to 31 requests: 536, 449, 474 to 521, 442, 461. Hot: no change | Large: 416, 389, 384 to 405, 381, 369. Hot: 238, 290, 267 to **245, 294, 271** |

The entry stamp is also built in place. Its copy had 0.6% of the samples; that change was not timed. The other four together:

| | Large | Hot |
|---|---|---|
| Responder, lone request | 1,113, 998, 1,094 to 980, 907, 977 | 781, 1,077, 980 to 748, 998, 940 |
| Responder, 16 to 31 requests | 546, 466, 482 to 521, 442, 461 | 352, 403, 403 to 348, 392, 394 |
| Leader's apply | 438, 414, 404 to 405, 381, 369 | 250, 295, 279 to 245, 294, 271 |

So a backlog drains 1 to 5% faster. No effect on accept p99 was resolved.

## What lost

| Variant | Result |
|---|---|
| A leader defers 256 KiB, not 64 | Requote waves, in alternating runs: 1.76, 2.34, 4.24, 1.46% over 20 µs, against 1.69, 2.04, 1.93, 2.76. Not resolved there or on the hot load, and it would reach the channels' admission limit |
| A leader that is behind applies at least 1.5 KB | Its apply costs 4% less at saturation, but each step delays forwarding by about 12 µs |
| A leader applies nothing for 30 µs after a stall of its loop | On the light load, the mean transit in that time fell from 2.6, 2.8, 2.9 µs to 2.2, 2.3, 2.3. Its effect on accept latency was not measured, and the replica would need the loop's stall times, so it is not kept |
| A prefetch batch ends with a whole command, or has 64 or 96 messages | 0 to 3% in batches of over 32, and nothing in the others |
| More passes: the new level of a replace, and the makers of a day order that crosses | 4% faster in batches with large books, and up to 4% slower with small ones |
| A backup prefetches the account when it appends an entry | 30 to 60 ns for a lone request, and nothing in a backlog. It needs a call of the state machine from `on_datagram` |
| Time marks without a branch; a prefetch of the log; fewer flushes of the trades' channel | 1% or less each |
| No clock reading for any command | 20 to 30 ns a request, but a whole batch would get its last request's time |

## The fixes of 0.4.1

Callgrind, on `node_benchmark` with six requests a step, from 4b5ebc73 to e8a554ce: a leader's apply went from 446.9 to 446.1 million instructions, and its input from 288 to 297,
which is about 20 more for each request. That is too little to explain a rise of 30 ns.

## What stands in the way

In a backlog, a responder applies a request in 220 to 340 ns, and reads and sends it in 90 to 200. Neither has a hot spot. The largest item that was left is the block lookup of
`StableVector`, with about 7% of the instructions. Contiguous arrays would need their own reserved and prefaulted address ranges, and were not tried.
