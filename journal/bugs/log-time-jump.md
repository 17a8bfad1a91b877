# log-time-jump: The log time jumped by an hour at a leader change

Status: fixed

Found by: the simulator, on a branch that was never released. Only its one-line description survived, so this may be
another fault of the same kind.

Symptom: A replica that restarted and won the election before any heartbeat added an hour, although its peer knew the
time. Orders in transit would then get `expired`.

Cause: Only heartbeats carried the log time.

Fix: Election messages carry it too. The candidate assumes that the peer read it as early as possible, so a delayed
message cannot extend a deadline. Adopting the reading as current was rejected for that reason. The first version caused
[replicas-1](replicas-1.md).

Test: `ClockTest.RestartedReplicaThatLeadsContinuesItsPeersLogTime` failed without the fix.

Cost: A status message grows by 32 bytes, in protocol version 3.
