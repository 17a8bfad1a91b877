# Refusing orders in an overload

## Problem

A gateway refused orders once its backlog for an engine had exceeded the channel's window for 200 ms.
The timeout is that long because catching up after a leader change must not cause rejects. But it
restarted whenever the backlog fell to the window, so a lasting overload filled the queue again and
again.

## Measurement

The load generator cannot offer twice the capacity of three engines, so this uses one:
`kestrel bench --profile pinned --engines 1 --rate 1.5e6 --surge 4.6e6:2:2 --duration 5`. One run each.

| Rule | Goodput in the surge | Accept p50 | p99 | Normal after |
|---|---|---|---|---|
| The timeout restarts | 1.45M/s | 121 ms | 1,180 ms | 500 ms |
| Saturation ends only after 200 ms without a backlog | 2.17M/s | 36 ms | 344 ms | 200 ms |

While saturated, a gateway admits orders up to the window and refuses the rest at once, so the wait
is the windows of all gateways divided by the engine's rate. The p99 is that of the first 200 ms.

## Where to shed

A gateway pauses a session that exceeds its window, so most of an overload waits in the clients' buffers, with the cancels in it. The
libraries refused cancels together with orders once 4 MiB were unwritten.

| Option | Result |
|---|---|
| The gateway keeps reading, and rejects | Not built. If a reject costs r of an order, three times the capacity leaves a goodput of (1 - 3r) / (1 - r). 90% needs r below 1/21, and each reject is decoded, checked for a resend and reported |
| A cancel overtakes the queued orders in the library | Not built. It can change the outcome of an earlier order that crosses its own |
| `TCP_NOTSENT_LOWAT` | Not built. It also shortens the bursts that a program can write without polling |
| **The library refuses Enter and Replace while its output is late** | Costs the exchange nothing, is never a resend, and keeps the order of requests. `TIOCOUTQ` includes the kernel's queue, and is read at most once in 250 ms and 32 KiB |

The Python library only reserves a second `max_output_bytes` for the other requests, because that call is not portable. Neither library sees
the gateway's receive buffer, which grows to 6 MiB: on four CPUs, the median order of a surge still took 2 s from its send to its commit.

With one gateway in `pinned` and 4.5M orders/s for 10 s, goodput was 492,000, 479,000 and 847,000 before, and 607,000, 729,000 and 992,000 with this and
[the changes against storms](failover-storms.md), alternately. Steal was 9 to 16% in the first two pairs and 0 in the last. That series did not
measure the capacity; `benchmarks/overload.py` now does.

## Plain clients

A client without the libraries gets only TCP's back-pressure, until an engine's backlog causes `overloaded`. The gateway could refuse the orders of a session whose input
has not drained for a second. It cannot tell an open-loop overload from a bulk upload with blocking writes, though: both keep the socket full. Such an upload has every
order accepted in 0.3.1, and would lose most of them, so this was not built. A plain client sees the same signal as the libraries do, in its own send queue.

## A flood that starves the gateway's other input

At three times the capacity of one gateway on rings (1.55M orders/s), goodput fell to 75,000/s, and 2.3 million orders got `stream_gap` (steal 0.0%).
A round read 4 KiB from each of 160 clients, but only 16 records from each engine and from the sequencer. Answers and the stream fell ever further
behind. After 20 ms without an answer an engine counts as stalled, which lifts the sessions' windows, so the gateway read still more.

A batch of ring clients now ends after 16 KiB, and the next continues the pass. After a full batch, the nodes' rings are read until they are empty, as the
sockets already were. On four CPUs of a loaded host, one pair of runs had 229,626 refusals and 505 timeouts before, and none and 26 afterwards, with nine times the goodput.

On 32 cores with steal of 0.0%, the same 4.5M orders/s for 10 s then had a goodput of 1.90M/s and no reject; the generator dropped 5.6 million requests unsent. A surge of
2M/s gave 1.59M/s, and was normal after 300 ms. The long surge's backlog in the generator outlasted the run's remaining 5 s, so its recovery was not measured.
