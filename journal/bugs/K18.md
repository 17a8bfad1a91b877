# K18: Timestamps stand still after every clock of a group was ahead

Status: closed, an inherent limit; see docs/guarantees.md.

Result: not fixed; no fix is possible while timestamps never decrease.

Found by: a model, from the project's records; a model tester reproduced it.

Symptom: After all three clocks were a day ahead and are corrected, trades keep the wrong time for a day. On one machine
the three are one clock.

Cause: Wall time never decreases along the log.

Fix: None keeps both promises. A step ahead that all three hosts report looks like the correction of a clock that was
behind, or like a restart a day later, so it reaches the log. After that, the next trade's time is either lower than the
last one's, or wrong.

Following the clocks back was rejected, because the log cannot tell this correction from a wrong step back. It would
then date trades before earlier ones by the whole step, and request ids expire by this time. Refusing a step ahead would
make every correction wait for an operator, and would not cover a restart. The leader logs the fault, and
`replication_clock_skew_seconds` shows it.

Test: `ClockTest.KnownBugTimestampsAreRightAfterEveryClockWasAhead`, expected to fail.

Cost: None.
