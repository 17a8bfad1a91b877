# operator-2: a backup of a stale, crashed or deposed replica exited with 0

Status: fixed.

Found by: a model tester.

Symptom: The backup lacked confirmed trades and controls. Its replica had stopped early (operator-2), had crashed with
entries in its marker (operator-13), or was a deposed leader with uncommitted entries (tools-8). A stale admin directory
likewise gave an empty audit record (tools-5).

Cause: The required sequence came from whichever replicas answered, so it was 0 if none did. It was a sequence, not a
log position. Any local admin directory counted as the whole record.

Fix: The copy's log must reach the more recent position of two intact replicas, which by the election rule has every
commit. Running replicas report it from their event loops. Stopped ones count only with a clean-stop record or in
`fsync` mode, and only while none runs. If an admin node cannot be read, the others must have the outcome of every
applied action.

Test: `test_backup_refuses_a_replica_that_stopped_early`,
`test_backup_refuses_crashed_replicas_until_down_has_emptied_their_markers` and
`test_backup_needs_the_admin_node_that_alone_has_a_record` in tests/cluster/test_backup_completeness.py. Without the fix the backups succeed, unless peers answer.
`test_crashed_replicas_markers_are_not_ignored` in tests/cluster/test_generation_sources.py covers the same mistake in
`new-generation`, which now refuses until `down` has run.

Cost: A stopped cluster of several hosts cannot be backed up, nor a cluster with one running sequencer replica.
