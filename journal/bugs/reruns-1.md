# reruns-1: an uncommitted order blocked the backup while an engine had no quorum

Status: fixed

Found by: a model tester.

Symptom: After two replicas of an engine had crashed and its leader had logged a crossing order, `backup` failed with "1
matches that the sequencer lacks". No client had that execution.

Cause: The fix of commands-7 took the whole of the newest log as committed.

Fix: The check reads each log on the host. A match that two intact logs lack is uncommitted. Otherwise it fails the
backup if two logs have it or two are intact, and else is a warning with the number of matches.

Test: `test_match_in_one_engine_log_does_not_block_a_backup` in tests/cluster/test_recovery_inputs.py, which fails
without the fix. The two tests before it show that a committed match still fails the backup.

Cost: Up to three more replays if a log has such a match. A committed match is only a warning if fewer than two logs
here are intact and one alone has it. In `replicated` mode, a crashed replica's files can lack the end of its log.
