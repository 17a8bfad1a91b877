# monotonic-step: a backup's clock jump expires the orders in flight when it later leads

Status: open

Found by: the simulator, in 1 of 10,000 seeds at b93ac88 (seed 1211, `liveness`).

Symptom: A backup's monotonic clock jumped by 1.3 s. The role was handed to it 1.5 s later, and an order that was 18 ms
old got `expired`. The reject is true: the order is not live.

Cause: By the trace and the code, a replica's reading of the log time only rises, so it keeps the jump, and a new leader
starts from its own reading.

Fix: None was tried. Lowering a reading could let an order pass its deadline, and Linux never steps that clock.

Test: `GroupClockTest.KnownBugJumpOfABackupsClockDoesNotMoveTheLogTime`.

Cost: None.
