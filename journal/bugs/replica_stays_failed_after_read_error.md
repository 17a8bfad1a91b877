# replica_stays_failed_after_read_error: a running replica stays `failed` after a transient read error of its log

Status: open

Found by: the simulator.

Symptom: Simulator seeds 5245 and 5694 did not become healthy after the fault `group_read_failure` had ended. Nothing was lost.

Cause: Only a starting replica repeats a failed read. A replay or truncation in a running one fails it, as in 0.4.0.

Fix: None yet. The simulator's repair of that fault restarts the replicas, as an operator must, so no seed checks that one rejoins by itself;
`IoErrorTest` does for a start. A reviewing model did not accept that restart as equally strict.

Test: None marked as expected to fail.

Cost: None.
