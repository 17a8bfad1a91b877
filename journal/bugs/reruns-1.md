# reruns-1: an uncommitted order blocked the backup while an engine had no quorum

Status: fixed

Found by: a model tester.

Symptom: After two replicas of an engine had crashed and its leader had logged a crossing order, `backup` failed with "1
matches that the sequencer lacks". No client had that execution.

Cause: The fix of commands-7 took the whole of the newest log as committed.

Fix: A current marker shows where its replica's log ends, whatever happened to the disk. With two of them, the backup
replays only as far as the more recent one. An earlier attempt trusted two logs without their markers. It was reverted,
because a corrupt log can appear intact, and a backup then omitted a confirmed trade (versions-4).

Without markers, a match that only the most recent log has still fails the backup, as it must: one lagging replica and
one old disk leave the same files after a confirmed match. `up` commits and delivers that match.

Test: `test_match_that_two_markers_lack_does_not_block_a_backup` in tests/cluster/test_recovery_inputs.py, which fails
without the fix. `test_backup_needs_a_match_that_one_cleanly_stopped_log_retains` has the case without markers. They
replace a test that expected a backup to succeed without a match that a client had received.

Cost: None.
