# K8: Accepted timestamps of two gateways can contradict the log's order

Status: open

Found by: a model, from the project's records; a model tester reproduced it.

Symptom: After a change of responder, the earlier of two orders can have the later timestamp, by the replicas' lag and
clock offset. A tester saw 25 ms. One gateway's timestamps never decrease.

Cause: Each replica stamps output when it applies the entry.

Fix: Not made yet. Stamping with the entry's time is exact, and equals the export. But `kestrel bench` measures accept
latency from this timestamp, and would then omit the commit, so it needs another source first. Checkpoints must also
store the times of unconfirmed output. Using the entry's time only on replicas that do not respond fails on paper: the
inversion then remains in the other direction.

Test: `ChannelScenarioTest.KnownBugTimestampsOfTwoGatewaysFollowTheLogAcrossAResponderChange`, expected to fail.

Cost: None.
