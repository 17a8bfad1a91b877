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
