# K34: The target of 20 µs at p99 is missed

Status: open

Found by: the project's own measurements.

Symptom: At 3M orders/s for 60 s, accept p99 is above 20 µs in every configuration; [the manual](../../docs/performance.md) has
the figures.

Cause: See [what stands in the way](../backlog-cost.md#what-stands-in-the-way).

Fix: None reaches it; [the attempts](../long-stalls.md) lowered the tail. It is a matter of speed, and no answer is wrong.

Test: None, because no test asserts speed. `kestrel bench` reports the figure.

Cost: None.
