# K34: The target of 20 µs at p99 is missed

Status: open

Found by: the project's own measurements.

Symptom: At 3M orders/s for 60 s, accept p99 is above 20 µs in one of three runs on shared memory, for some uneven traffic, and always on sockets; [the manual](../../docs/performance.md) has
the figures.

Cause: See [what stands in the way](../uneven-traffic.md#what-stands-in-the-way).

Fix: None reaches it; [the attempts](../long-stalls.md) lowered the tail. It is a matter of speed, and no answer is wrong.

Test: None, because no test asserts speed. `kestrel bench` reports the figure.

Cost: None.
