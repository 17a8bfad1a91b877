# replica_stays_failed_after_read_error: a running replica stayed `failed` after a transient read error of its log

Status: fixed.

Found by: the simulator.

Symptom: Simulator seeds 5245 and 5694 did not become healthy after the fault `group_read_failure` had ended. Nothing was lost.

Cause: Only a starting replica repeated a failed read. In a running one, a read for a replay, a truncation or a checkpoint's installation ended it until a restart.

Fix: Such a replica leaves its group, as after a failed write, and repeats the read every 100 ms in the background. It changes nothing meanwhile, so it is still
intact when it rejoins. A lasting error still needs a restart, at which the peers' copies can replace the data.
A start first checks who owns the data directory, which decides the node's services. If a listing or an open fails there, the process creates the node again until it succeeds.

Test: `IoErrorTest.RunningReplica*`. The simulator's repair of `group_read_failure` no longer restarts the replicas.
`test_start_waits_until_the_replica_state_is_readable` covers the first check. [A later fix](leader_stays_failed_after_read_error.md) covers a leader's and a start's other reads.

Cost: A process that waits for that check answers no HTTP request; it logs the error at least once a second.
