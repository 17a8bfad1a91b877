# seed-153810: a link that breaks just after a slow period is relayed late

Status: open. It is a delay, and no answer is wrong.

Found by: the simulator, at seed 153810 of 0.4.0; see [the release check](../release-check.md).

Symptom: A gateway's link to an engine's leader breaks while its measured round trip is 100 ms. It takes up to two heartbeat intervals to find a relay, instead of 32 ms. Held orders can time out meanwhile.

Cause: `PathSelector` waits for the last measured round trip before it probes the direct path, and again before it probes every path.

Fix: None. The sender cannot tell a broken link from one that is still slow, and earlier probes on every path from every peer keep a slow group overloaded. No other schedule was tried.

Test: `RelayTest.KnownBugServesPromptlyAfterASlowPeriod`.

Cost: None.
