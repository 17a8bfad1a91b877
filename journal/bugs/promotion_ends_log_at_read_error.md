# One failed read during a promotion voids confirmed actions

Status: fixed

Found by: a model tester.

Symptom: The promotion exited with 0, without `--accept-data-loss`, and the cluster lacked a confirmed withdrawal and a kill.

Cause: One pass over the log was compared with `synced-position`, and another, which ended silently at a read error, built the state.

Fix: As [at the standby's restart](standby_skips_entries_after_read_error.md). `merge_sources` also fails unless its replay ends at the position for
which it chose that log, which covers `new-generation`, `backup` and `restore`.

Test: `SegmentFileTest.ReadErrorIsNotTheEndOfAStoredLog`.

Cost: None.
