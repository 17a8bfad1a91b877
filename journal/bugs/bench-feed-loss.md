# bench-feed-loss: the bench's subscriber misses live feed messages at 3M orders/s

Status: open

Found by: the project's own measurements.

Symptom: Three runs of 60 s with 8 gateways and 6 engines missed 63,886, 45,947 and 32,785 live messages. Earlier runs of 25 s, with 9 and 4, missed none.
The runs had no violation. A subscriber sees such a gap by its sequence numbers, and [requests it](../../docs/market-data.md#recovery).

Cause: Not shown. The subscriber now shares 4 background CPUs, where it had 7, so its socket probably overflows.

Fix: None.

Test: None, because it needs a whole host at peak load.

Cost: None.
