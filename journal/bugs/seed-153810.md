# seed-153810: a link that broke just after a slow period was relayed late

Status: fixed. It was a delay, and no answer was wrong.

Found by: the simulator, at seed 153810 of 0.4.0; see [the release check](../release-check.md).

Symptom: A gateway's link to an engine's leader broke while its measured round trip was 100 ms. It took up to two heartbeat intervals to find a relay, instead of 32 ms. Held orders could time out meanwhile.

Cause: `PathSelector` waited for the last measured round trip before it probed the direct path, and again before it probed every path.

Fix: A sender whose messages make no progress for 8 ms probes every path at once, whatever the round trip. The sender cannot tell a broken link from one that is still slow, and
[such probes every 8 ms](../probe-rate.md) keep a slow group overloaded, so it sends one in each heartbeat interval at most. If it has just sent one, it finds the relay within one interval.

Test: `RelayTest.ServesPromptlyAfterASlowPeriod`, and `RelayTest.SlowLinkGetsOneEarlyProbeInEachHeartbeatInterval` for the limit.

Cost: While the round trip exceeds 16 ms, a channel with messages in flight sends up to one more probe on each path in each heartbeat interval.
