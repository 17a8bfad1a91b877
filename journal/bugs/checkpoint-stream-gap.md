# checkpoint-stream-gap: each checkpoint of the sequencer interrupted the trade stream

Status: fixed.

Found by: a model, while tracing `stream_gap` refusals at peak load.

Symptom: With 40,000 accounts at 3 million orders/s, gateways held orders for 15 to 170 ms every 3 s, and sometimes refused them.

Cause: Saving three maps stalled each replica for up to 58 ms, and [four more steps](../repair-storm.md) amplified that.

Fix: Each step is changed.

Test: `PublisherTest.LeaderThatIsConfirmedAgainContinuesWithoutAGap`, `GapRepairTest.SlowReplicasGetFewRetries` and the row `no-fault`
of `benchmarks/fault_table.py`.

Cost: A checkpoint still takes about 30 ns for each account in one poll.
