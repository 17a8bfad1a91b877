# K18: Timestamps stand still after every clock of a group was ahead

Status: open

Found by: a model, from the project's records; a model tester reproduced it.

Symptom: After all three clocks were a day ahead and are corrected, trades keep the wrong time for a day. On one machine
the three are one clock.

Cause: Wall time never decreases along the log.

Fix: Not made. A step ahead that all three hosts report looks like the correction of a clock that was behind, or like a
restart a day later. A running leader sees the step, but refusing it would make every correction wait for an operator,
and would not cover a restart. Once the time is logged, a later time is either wrong or lower. Letting the wall time
restart at `day start` would bound the damage, and changes a promise of the manual; that is left to try. The leader logs
the fault, and `replication_clock_skew_seconds` shows it.

Test: `ClockTest.KnownBugTimestampsAreRightAfterEveryClockWasAhead`, expected to fail.

Cost: None.
