# K8: Accepted timestamps of two gateways could contradict the log's order

Status: fixed

Found by: a model, from the project's records; a model tester reproduced it.

Symptom: After a change of responder, the earlier of two orders could have the later timestamp, by the replicas' lag and
clock offset. A tester saw 25 ms.

Cause: The timestamp was the commit time, and each replica commits an entry at its own time. A new responder cannot know
which times its predecessor gave to the entries around an undelivered one, so no commit time follows the log.

Fix: Every report of an engine has the time of its log entry. A command's output for a gateway starts with an
`EntryStamp`. As a message, it is resent and checkpointed like any other, so the checkpoint's layout is unchanged. The
rule starts at the first context entry with `RuleVersion::kEntryStamps`, so released logs replay to the same output.

The commit time still travels in the channel's header. An Enter Order can request it with the option CommitTime, and
`kestrel bench` does, so accept latency keeps its definition.

Rejected: stamping only inherited output with the entry's time moves the inversion to the other direction. Measuring
accept latency by the new timestamp would omit the commit.

Test: `ChannelScenarioTest.TimestampsOfTwoGatewaysFollowTheLogAcrossAResponderChange` and
`OrderTest.TimestampIsTheEntryTimeAndTheRequestedCommitTimeIncludesReplication`. The simulator compares each ack's
timestamp with its log entry.

Cost: Timestamps are earlier by the duration of the commit. Each command sends each affected gateway one more message,
of 16 bytes, so a lone response takes two cache lines of a ring. The option adds 2 bytes to an order and 10 to its
Accepted. The protocol version is 4. In three alternating runs at 100,000 orders/s on a busy machine, accept p50 was 99
to 173 µs before and 98 to 125 µs after, which is too noisy to show a cost of microseconds.
