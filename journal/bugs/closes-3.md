# closes-3: a former leader's log fails a stopped cluster's backup

Status: fixed

Found by: a model tester.

Symptom: A leader crashed with an uncommitted match. The other two replicas served without a further match, and stopped
cleanly. `backup` then failed. 452669b does not have this.

Cause: That of [reruns-1](reruns-1.md). Since [versions-4](versions-4.md), the check reads the logs of earlier views
too.

Fix: A log with an entry of some view has every commit of the earlier views, so the backup replays the most recent log
only. If that one is unreadable, the backup fails.

Test: `test_match_of_a_deposed_leader_does_not_block_a_backup` in tests/cluster/test_recovery_inputs.py, which fails
without the fix.

Cost: None.
