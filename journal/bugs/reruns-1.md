# reruns-1: an uncommitted order blocked the backup while an engine had no quorum

Status: open

Found by: a model tester.

Symptom: After two replicas of an engine had crashed and its leader had logged a crossing order, `backup` failed with "1
matches that the sequencer lacks". No client had that execution.

Cause: The fix of commands-7 took the whole of the newest log as committed.

Fix: None. Repeat the backup while the engine runs and has a leader. An attempt took a match that two intact logs
lack as uncommitted. It was reverted, because a corrupt log can appear intact, and a backup then omitted a confirmed
trade (versions-4).

Test: `test_match_in_one_engine_log_does_not_block_a_backup` in tests/cluster/test_recovery_inputs.py, expected to fail.

Cost: None.
