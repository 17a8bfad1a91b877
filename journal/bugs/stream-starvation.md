# stream-starvation: at peak load on rings, a gateway that paused for 120 ms could refuse orders for as long as the load lasted

Status: fixed.

Found by: a model, while measuring the figures again.

Symptom: With `pinned` on shared memory at 3 million orders/s, a paused gateway's gap grew instead of closing, in one of
two runs. It refused 1.2 million orders in the 6 s that were watched. A busy host caused the same without a signal.
22a83c2 recovered in both of its runs.

Cause: A polling gateway took one datagram from its receive thread between two batches of client requests. Since
requests keep their order, a held request costs more, so in a gap a batch outlasted the stream's interval. The queue
overflowed, which dropped the repair's replies and opened further gaps.

Fix: The receive thread's batches grow with the backlog, as those of a socket do.

Test: `BackgroundReceiverTest.BatchesGrowWithTheBacklog`. Without the fix, 2,000 queued datagrams took 2,000 batches.
With it, the gap closed within 0.75 s after each of 18 pauses at that load, 12 of them on a busy host.

Cost: During a backlog, an order can wait for 64 datagrams instead of one.
