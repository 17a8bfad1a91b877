# K18: Timestamps stand still after every clock of a group was ahead

Status: open

Found by: a model, from the project's records; a model tester reproduced it.

Symptom: After all three clocks were a day ahead and are corrected, trades keep the wrong time for a day. On one machine
the three are one clock.

Cause: Wall time never decreases along the log.

Fix: None is possible while that promise holds. A step ahead that all three hosts report looks exactly like the
correction of a clock that was behind, or like a restart a day later, so it cannot be refused. Once it is logged, a
later time is either wrong or lower. The leader logs the fault, and `replication_clock_skew_seconds` shows it.

Test: `ClockTest.KnownBugTimestampsAreRightAfterEveryClockWasAhead`, expected to fail.

Cost: None.
