# backlogs-4: FIX orders that waited in a tunnel entered the next day

Status: partly fixed. It remains if every message of the connection, including its Logon, has the delay.

Found by: a model tester of the FIX adapter's fixes.

Symptom: The adapter and its tunnel paused across a roll, and the client's clock stepped back by 1.5 s. Five orders from
before the close executed on the new day.

Cause: A decrease of SendingTime discarded the reference for the network's delay.

Fix: The reference is lowered by the decrease only. A delay that every message has cannot be told from a slow clock.

Test: `ArrivalEstimatorTest.ClockStepDoesNotHideANetworkDelay` fails without the fix.
`KnownBugDelayOfEveryMessageIsSubtracted` shows the remainder. `ExactTimestampReplacesTheOffsetOfAClockThatWasSet` now
expects the cost below.

Cost: Of each step back, the time between the two messages counts as a delay for a few minutes.
