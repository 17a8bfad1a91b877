# versions-4: one corrupt engine log made a backup omit a confirmed trade

Status: fixed

Found by: a model tester.

Symptom: Two engine replicas committed a match that did not reach the sequencer, and crashed. With one of their logs
corrupt, `backup` exited with 0 and no warning, and its restore lacked the trade.

Cause: The fix of reruns-1 took a match that two intact logs lack as uncommitted. A crashed replica records no end
position, so its corrupt log appears intact and shorter. The lagging third replica had the second such log.

Fix: That fix is reverted. Only [markers](reruns-1.md) or [a later view](closes-3.md) show that a match is uncommitted.

Test: `test_backup_needs_a_committed_match_that_one_log_retains` in tests/cluster/test_recovery_inputs.py, which
fails without the fix.

Cost: None.
