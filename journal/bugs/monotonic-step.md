# monotonic-step: a backup's clock jump expires the orders in flight when it later leads

Status: closed, an inherent limit; see docs/guarantees.md.

Result: partly fixed; the remainder cannot be fixed.

Found by: the simulator, in 1 of 10,000 seeds at b93ac88 (seed 1211, `liveness`).

Symptom: A backup's monotonic clock jumped by 1.3 s. The role was handed to it 1.5 s later, and an order that was 18 ms
old got `expired`. The reject is true: the order is not live. A clock that runs fast gains in the same way.

Cause: A replica's reading of the log time only rose, so it kept the gain, and a new leader started from that reading.

Fix: A replica also keeps an estimate of its leader's clock, and leads from that. A round trip to the leader bounds that
clock from above, and lowers the estimate if it shows a gain of over 50 ms. So no deadline is extended. A peer's bound
lowers nothing, because that peer may have missed a jump of the leader's clock.

A jump after the backup's last round trip remains. To the backup it equals a pause, during which orders must expire.
Linux never steps that clock.

Test: `ClockTest.NewLeaderContinuesTheLastLeadersLogTimeWhicheverClocksJumped`, on a simulated group, and
`GroupClockTest.JumpOfABackupsClockDoesNotMoveTheLogTime`.
`ClockTest.KnownBugJumpDuringAnElectionDoesNotMoveTheLogTime` shows the remainder, as an expected failure.

Cost: None.
