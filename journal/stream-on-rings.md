# The stream on rings

## Problem

With rings between nodes, the stream was still multicast, and each gateway read all of it on a background thread. Those threads took
180 to 340 ns an order, and waited four times as long for a CPU. In 7 of 12 runs of 10 s at 3M and 5M orders/s, a gateway fell so far
behind that it refused orders with `stream_gap`.

## Decision

A `partitioned` stream uses the ring from the sequencer's leader to each gateway, and is the default for polling nodes on rings. UDP stays
the default transport. Repairs and the account services still use UDP.

- The stream has no flow control, because one gateway must not hold up the others. A trial with the channels' 512 KiB dropped events at 6M
  orders/s, so these rings have 4 MiB: 100 ms for a gateway with a quarter of the load.
- Each record costs its reader a cache miss, so trades and events are collected for 50 µs, as acks are. An order waits for them only if
  its account is at its limit.
- One ring that all gateways read was not built: each would still filter the whole stream.

## Result

The receive threads fell from 180 ns an order at 5M orders/s to under 20 at 6M, and [five runs at 6M](capacity.md) had no stream gap. Those runs also had the
optimized build and another CPU layout, so this change's own effect on latency is not measured.
