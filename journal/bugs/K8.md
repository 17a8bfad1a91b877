# K8: Accepted timestamps of two gateways can contradict the log's order

Status: open

Found by: a model, from the project's records; a model tester reproduced it.

Symptom: After a change of responder, the earlier of two orders can have the later timestamp, by the replicas' lag and
clock offset. A tester saw 25 ms. One gateway's timestamps never decrease, and order reference numbers always follow the
log.

Cause: The timestamp is documented as the commit time, and each replica commits an entry at its own time.

Fix: Not made. A new responder cannot know which times its predecessor gave to the entries before and after an
undelivered one, so no commit time follows the log. Stamping only inherited output with the entry's time moves the
inversion to the other direction.

The entry's time for all output would be exact, and is left to try. It changes the documented meaning, and needs two
more changes. `kestrel bench` measures accept latency by this field and would omit the commit, so the commit time needs
a field of its own in the channel and in OUCH. Checkpoints need the times of unconfirmed output, from a log entry on, or
replicas that loaded an older checkpoint would report a divergence.

Test: `ChannelScenarioTest.KnownBugTimestampsOfTwoGatewaysFollowTheLogAcrossAResponderChange`, expected to fail.

Cost: None.
