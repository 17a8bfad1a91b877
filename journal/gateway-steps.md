# The steps of a gateway's event loop

## Problem

In [uneven traffic](uneven-traffic.md), the slowest orders spent most of their time before the leader. The causes named were stalls of a
busy gateway, which can be the host's or its own long steps, and holds.

## Method

The cluster had 3 gateways and 2 engines on 16 vCPUs, each loaded as at full size, with the GCC build. Other work shared the host, which withheld
0.01 to 4 CPUs, so the runs' tails cannot be compared. Two temporary patches measured instead:

- One read the time-stamp counter between the parts of a round, at about 18 ns a reading, and kept a histogram for each part. The host's stalls fall on
  each part in proportion to its time, so a part with more has long steps of its own.
- The other drew each of five switches at random after every 256 requests, and summed the loop's busy time by switch, without stalls over 20 µs. Both variants then share
  the host's noise. A switch without effect differed by 1 to 6 ns a request, while whole runs differ by 100.

## Long steps

In `steady` and `at-limit`, nearly all of a gateway's stalls over 20 µs were the host's. The other traces had these. Counts are for a million requests, of one run each.

| Step | Cause | Change | Before | After |
|---|---|---|---|---|
| Starting comparisons, with 75,000 accounts | 5 ms worth of accounts at once, in the step of the other periodic tasks | Slices of 1 ms | 395 over 10 µs | 28 |
| Counting the accounts near their limit | The same | Slices of 250 µs | 298 over 10 µs | 3 |
| Snapshot replies | One for each of those slices | None | 114 over 10 µs | 2 |
| Polling the stream, in `hot-instrument` | A comparison replays events from retention, and bisected it for each one: about 18 cache misses, against a budget of 250 ns | Interpolation search, and an eighth of the budget for background walks | 602 over 10 µs | 159 |
| The same, in `requote-waves` | Also, a large packet was applied at once: the first step counted the time before the packet, and an event costs more than the 50 ns that earned the next one | Also steps of 32, counted from the packet, and 200 ns | 637 over 10 µs | 38 |

The slices cost about 6 ns more a request in `hot-instrument`, and up to five times the snapshot datagrams.

## Cost of a request

The change in a gateway's busy ns a request, of 1,250 to 1,550. Each figure is one run.

| Change | `hot-instrument`, 98 sessions | Other traces | Decision |
|---|---|---|---|
| One pass over the rings' headers, with a branch, instead of two without | -60, -62, -58 | `at-limit`: -8, -24, -17 | Kept |
| Up to 16 held Enters are scanned, not indexed | No holds | `at-limit`: -30, -32, -51 | Kept |
| A consumer publishes its position after each 64 lines | -15, -20, -18 | `steady`: 0 | Kept for clients' rings. It was measured on all rings |
| A connection remembers whether its peer can sleep | -11, -7, -10 | `steady`: -9 | Kept |
| Chain heads in an array | -12, -3, -13 | `steady`: -21 | Kept. The hash table also rehashed during trading |
| A producer touches a ring's lines only when it publishes | -6, -10, -11 | `steady`: -5 | Dropped: the gain is near the resolution, and needs a second write protocol |
| A consumer prefetches two more lines, not one | -2, -8, -2 | `steady`: -6 | Dropped |
| Batches of 16 records from the first round | -5, +1, -4 | `at-limit`: -2, -1, +8 | Dropped |
| Orders that were held leave before the poll's reports | | `at-limit`: +10, +4, +4 | Dropped. Its effect on latency was not measured |

**The load generator** prefetched the client's tables for the built-in workload, but not for a trace. It now does. Drawing and sending a request went from 377 to 294 and
from 476 to 371 ns in `requote-waves`, and from 556 to 414 in `hot-instrument`. Prefetching for 8 or 16 requests together gained no more. A wave therefore reaches the
cluster sooner, which can move some of its wait from the send delay into accept latency.

## Shorter batches of responses lost

In a wave, an order waits for a batch of responses of up to 16 records from each ring. The experiment limited each ring's bytes in a batch while requests kept arriving, for at most 400 µs. The
limit changed every 37 ms of one run of `requote-waves`. Cells are the % of orders over 20 µs to accept, and over 80 µs in their round trip.

| Limit, bytes | None | 2,048 | 768 | 256 |
|---|---|---|---|---|
| 3 gateways | 2.35; 2.98 | 2.48; 2.20 | 2.23; 3.29 | 2.27; 4.26 |
| 2 gateways | 4.84; 3.25 | 5.37; 3.53 | 5.13; 5.15 | 6.10; 7.18 |

Accept latency gained nothing, and the round trip lost.

## Another order of work after a stall gained nothing

A tick's backlog is the largest cause on a quiet host. Two rules applied after each stall of 20 to 100 µs, and the variant changed every 7 ms of one run. Cells are the % over 20 µs
of the orders that were sent 10 to 60 µs late, which stand for a backlog. The host withheld 0.6 to 2.7 CPUs, so a gain of a tenth would not be resolved.

| Rule | `steady` | `cancel-waves` | `at-limit` |
|---|---|---|---|
| None | 31.1 | 32.1 | 20.4 |
| For 12 µs, read only clients, and run none of the loop's timers | 32.0 | 33.4 | 21.2 |
| For 30 µs, forward after every 150 bytes | 28.8 | 33.5 | 20.7 |
| Both | 35.2 | 32.9 | 24.2 |

## What stands in the way

- A saturated gateway needs about 850 ns a request, of which 400 precede the send. No part has a fifth of it.
- A held order is released by the response itself, and nothing on that path is batched or paced. But it waits for two round trips, usually at two engines, so it meets both engines' stalls and a tick's backlog twice.
  The bench attributes only its own engine's stalls, which probably explains `other_before_leader`.
- Each round polls a line of every ring client, each on a page of its own. One shared line would need a new ring format.
- The periodic tasks still take 6 to 8 µs every 5 ms. They include two system calls.
- A session's read of 4 KiB is still one step. No trace has a wave from a single session, so a smaller step was not tried.
