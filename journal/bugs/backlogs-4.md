# backlogs-4: FIX orders that waited in a tunnel entered the next day

Status: partly fixed. It remains for orders that wait with their Logon, if the answer to the TestRequest is as late or takes
over 2 s, or if the client's clock is ahead by as much as the wait.

Found by: a model tester of the FIX adapter's fixes.

Symptom: The adapter and its tunnel paused across a roll, and the client's clock stepped back by 1.5 s. Five orders from
before the close executed on the new day. So did an order that waited together with its Logon.

Cause: A decrease of SendingTime discarded the reference for the network's delay. A delayed Logon looked like a slow clock.

Fix: The reference is lowered by the decrease only. If a Logon soon after a roll differs from the adapter's clock, requests
wait for the answer to a TestRequest, and are dated by its offset. [forward-clock-step](forward-clock-step.md) compares the
designs.

Test: `ArrivalEstimatorTest.ClockStepDoesNotHideANetworkDelay` and
`test_order_that_waits_with_its_logon_does_not_enter_the_next_day` fail without the fix.
`KnownBugDelayOfEveryMessageIsSubtracted` shows the remainder. `ExactTimestampReplacesTheOffsetOfAClockThatWasSet`
expects the first cost below.

Cost: Of each step back, the time between the two messages counts as a delay for a few minutes. If a client whose clock is
off by 250 ms logs on within 4 minutes after a roll, its first order can wait for a round trip, or for 2 s without an answer.
