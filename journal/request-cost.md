# What a request costs, and the limit

## Problem

At 3M orders/s on rings, a gateway spent 1,440 ns on a request and its responses, a leader 410 and a responder 720. A minimal order path
with real checks, books and logs needs 800, 260 and 470. Those times decide how fast [the backlog after a tick](time-budget.md) drains.

## The hardware

Probes on a fresh virtual machine with 32 vCPUs:

| Probe | ns |
|---|---|
| A loop of additions: alone; while all other vCPUs run it | 1.0; 2.0. The vCPUs are hyperthreads |
| A cache line from a writer to a polling reader: 5 of 16 pairs; the others | 31 to 52; 226 to 242. The guest cannot see which vCPUs share an L3 |
| A dependent load within 1, 4, 16 and 64 MB of huge pages | 14, 17, 93, 132 |
| A write to a polled ring between other work, for the writer: at once; staged, 8 together | 120 to 160; 65 or less |

Stores complete in order, and a hyperthread has few store buffers. So a write to a line that another CPU polls stops the writer about one
function call later, in code that looks innocent. That is one reason why the profile is flat.

## What one request touches

| | Gateway | Leader | Responder |
|---|---|---|---|
| Lines read from another CPU, after the one that it polls | 1 of the request, 1 of the response, 0.4 of the stream | 0 | 0 |
| Writes to a polled line | 1 to the engine, 1.2 to the client | 1 | 1.2 |
| Dependent lookups | Session slot, account (6 lines), order slot, symbol, instrument. The response repeats two | Channel, then the responder's | Account, id bucket, order, its neighbors and level |
| Queues | Request batch, channel, pending requests, response batch, report log | Log | Log, channel, trades |
| Copies of the message | 5 on the way in, 6 on the way out | 2 | 3 |
| Instructions, in batches of 75 without the event loop (GCC, Callgrind) | 2,280, of which 250 are for other gateways' trades; 11 mispredicted branches | Not counted | Not counted |

The gateway's lines alone cost 2.4 × 120 + 2.2 × 140 = 600 ns unless they overlap, and its lookups about 150. That leaves the minimal path 50 ns
for its instructions, so **800 ns is the limit for a lone request**, and Kestrel's instructions come on top. In batches, where the misses overlap, `node_benchmark`
has 400 to 550. The copies are within the L1 cache, and each queue either overlaps misses or is needed for a resend, so none was removed. The largest
function has 8% of the instructions.

## Changes

The optimized build with a switch for each change, without the feed; three alternating runs of 2.5 s. Each row differs from the first in one
switch. The share of slow orders varies by 0.5 between equal runs, so only three wins in three count, and even those are weak evidence.

| Variant | Accept p50, µs | Over 20 µs, % | Gateway ns | Responder ns | Decision |
|---|---|---|---|---|---|
| Staging, idle scans and the record prefetch | 3.1, 3.1, 3.05 | 1.7, 1.5, 1.2 | 1,304, 1,315, 1,250 | 670, 673, 679 | |
| Without staging: each ring record is published when it is written | 3.55, 3.65, 3.1 | 1.5, 1.9, 1.2 | 1,330, 1,451, 1,280 | 792, 806, 705 | Staging is kept |
| Without idle scans: each empty round polls the node | 3.3, 3.55, 2.95 | 1.8, 1.8, 0.8 | 1,301, 1,448, 1,278 | 747, 722, 648 | Kept; no gain is resolved |
| Without both | 3.3, 3.35, 3.1 | 1.4, 1.1, 1.3 | 1,267, 1,397, 1,306 | 724, 776, 728 | |
| Idle scans without `pause`; two runs | 3.6, 3.2 | 1.7, 0.8 | 1,459, 1,269 | 785, 717 | `pause` is kept |
| Without the prefetch of all lines of a record | 3.3, 3.4, 3.15 | 1.1, 1.6, 1.1 | 1,315, 1,425, 1,278 | 725, 717, 693 | The prefetch is kept |
| Up to three batches of requests before the responses | 3.2, 3.25, 3.05 | 1.2, 1.3, 0.8 | 1,260, 1,372, 1,260 | 754, 738, 688 | Kept. It adds 0.2 to 0.5 µs to the round trip's p50 |
| Non-temporal prefetches in the report log | 3.05, 3.3, 3.1 | 1.5, 0.9, 1.0 | 1,294, 1,437, 1,333 | 740, 715, 647 | Dropped: the gateway gains nothing |
| At most 4 records of a ring in a batch, not 16 | 3.3, 3.5, 3.25 | 1.8, 1.7, 1.0 | 1,364, 1,423, 1,379 | 743, 732, 721 | Dropped |
| No idle poll within 500 ns of a batch | 3.25, 3.0, 3.4 | 0.8, 1.1, 1.6 | 1,306, 1,226, 1,359 | 688, 659, 744 | Dropped; no gain is resolved |
| The load threads write after every 2 requests, not 32 | 3.05, 3.4, 3.5 | 1.3, 1.0, 1.6 | 1,408, 1,412, 1,365 | 639, 730, 779 | Dropped: from the scheduled time, p99 rose from 94, 142, 80 to 104, 173, 139 |
| 7 gateways and 5 engines | 2.95, 2.95, 2.8 | 1.0, 1.9, 1.2 | 1,308, 1,399, 1,380 | 683, 634, 597 | `pinned` has at least 8 gateways |

**Staging.** A producer keeps the first line of a ring's next record in its own memory, and writes the rest in place. At the end of the batch it
requests all polled lines together, and then fills them. A guess that prefetching those lines before the batch's work would do as well was wrong: the
consumers take them back first, and in the probe it gained nothing.

**The account's lines.** A comment said four, but new features had spread an order's fields over seven or eight, of which five at most were prefetched. They are now six, all
prefetched. A response is no longer copied twice, and an execution or cancel no longer looks up its symbol. No gain is resolved: in nine alternating runs on a busy machine, `node_benchmark` had medians of 424 ns
before and 422 after. Its batches hide those misses, and the cluster was not measured without the change.

## What stands in the way

A gateway needs 1,280 ns and accept p50 is 3.1 µs, or 1,420 and 3.5 in two runs of 60 s with the feed, so the targets of 800 and 2 are missed. Every change above is worth 5% or less, which is
about what three runs can resolve. The rest of the gap is 2,000 instructions on a shared core, spread over the features that the minimal path lacks:
OUCH options, holds, resends, order types and metrics. Closing it needs a second, specialized path for plain orders, or one cache line for each message
with a protocol other than OUCH. Placing a leader and its responder in one L3 would save 190 ns and both ends' stalls, where the host shows its topology.

[The cost in a backlog](backlog-cost.md) continues from here.

## The Python client

`benchmarks/python_client.py` on a busy machine, three alternating runs. The codec inspected a message's dataclass for each message, and
each request was constructed twice. It now has one `struct` format for each class.

| 20,000 orders | Before | After |
|---|---|---|
| Accepted a second | 9,127, 15,562, 15,360 | 24,124, 24,859, 21,736 |
| Login with them open, s | 0.72, 0.70, 0.72 | 0.51, 0.46, 0.53 |
| With 200,000, one run: a second; login | 12,601; 7.1 | 15,912; 5.5 |

The login's timeout of 5 s covered the whole restatement, so a large book could fail. It now starts again with each restated report.
What remains is spread over the order table, the packet reader, and six `sigaction` calls a request that keep a `KeyboardInterrupt` out of it.

The FIX adapter was only timed, with `tests/cluster/measure_fix.py` at a load average of 150: a round trip's p50 was 2.8 to 3.2 ms, or 0.8 with
`--no-fsync`, against 0.27 for OUCH, and a burst ran at 7,500 to 14,000 orders a second. [An earlier series](fix-adapter.md) had twice that speed, on a less busy machine.
