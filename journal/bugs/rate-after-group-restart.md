# rate-after-group-restart: the restart of a whole engine group refilled the rate limit's bucket

Status: fixed

Found by: a model tester.

Symptom: 200 orders were accepted in 0.3 s, where the limit allowed 130.

Cause: The engine keeps the time of the full bucket in log time, which jumps by an hour when no replica knows it.

Fix: The entry that makes the jump also says how much of it did not pass, by the leader's wall clock and the last
entry's wall time. The engine postpones each bucket by that. Released logs have 0 there. Keeping the buckets in wall
time was rejected: it stands still after a clock step (K18), and every login would then refuse orders within the rate.

Test: `test_rate_limit_continues_across_a_group_restart` in tests/cluster/test_engine_stalls.py, and
`ClockTest.RestartedGroupLogsTheTimeThatItSkips` on a simulated group. The first has only an upper bound, which a
restart of 1 s always meets. `ControlTest.MessageRateBucketRefillsByTheElapsedTimeAcrossAGroupRestart` checks both bounds
to one message, on a simulated clock.

Cost: The outage is measured by two leaders' wall clocks. If the new one is ahead, a bucket refills too much. If it is
behind, a bucket refills too little, so orders within the rate can be refused in the first second after the restart.
