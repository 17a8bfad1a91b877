# K28: `kestrel bench` could not see an order that was approved during a gap

Status: fixed for `retransmit-outage`, also across machines. A history alone still cannot show it, because it does not
record what a gateway had received.

Found by: a model that read the checker's documented limits.

Symptom: If the order fitted the balance, no check failed. A gateway that refused no order at all only made the fault "not fire".

Cause: The checker has no evidence of when a gateway knew of a gap.

Fix: During the fault, the bench samples the gateway's metrics. Once it retries a repair while it lags at an unchanged
sequence, the gap is known. An ack of an order that was scheduled after that, before the sequence changes, fails the run.

Test: `GapCheckTest`. With the mutant `approve_during_gap`, the bench reports "gateway-0 accepted an order that was sent
while it knew of a gap".

Cost: One store for each ack in the load generator.
