# backlogs-1: an inexact SendingTime gets a new day's first FIX orders rejected

Status: open (also backlogs-2). The fix of [rolls-3](rolls-3.md) caused both.

Found by: a model tester of the FIX adapter's fixes.

Symptom: A client that sends whole seconds as `SS.000` gets `stale_order` for up to 0.9 s after the open. One whose
clock was set back by 4 s shortly before the roll gets it for 3.9 s (backlogs-2).

Cause: Both look like a delay in the network.

Fix: None was tried. A step and a delay give the same timestamps. The padding could be recognized from a run of zero
fractions. The earlier fix stays, because it keeps the previous day's orders from executing.

Test: `ArrivalEstimatorTest.KnownBugWholeSecondsWithAZeroFractionAreNoDelay`, as an expected failure.
`ClockStepBetweenDistantMessagesCountsAsADelayForTwoWindows` bounds the step's effect.

Cost: None.
