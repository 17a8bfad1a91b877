# replication-8: One wrong clock reached timestamps

Status: fixed

Found by: a model tester.

Symptom: (a) A new leader whose clock was 6 h ahead wrote it to the log, which froze timestamps for 6 h. (b) A responder
whose clock was ahead stamped reports 10 s ahead.

Cause: (a) Samples with a round trip above 250 ms were discarded, and without a sample the leader used its own clock.
(b) The responder always used its own.

Fix: (a) Every sample counts, as an interval as wide as its round trip, and a leader takes no command before the first.
(b) A responder whose clock is over 1 s from the group's uses the entry's time. A first version used the entry's time
plus the elapsed log time instead. That was up to 10 s ahead after a group's restart, when the log time jumps.

Test: `ClockTest.NewLeaderWithAWrongClockIsOutvotedOverSlowOrLossyLinks` and
`ChannelScenarioTest.WrongClockOfTheResponderDoesNotReachTimestamps` failed without the fix.
`RestartOfTheGroupDoesNotMoveTimestampsAhead` covers the first version's fault.

Cost: A new leader waits for one answered heartbeat.
