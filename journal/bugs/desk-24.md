# desk-24: queries and exports succeeded with stale state, or with no rows

Status: fixed (also history-1, desk-1 and stream-2)

Found by: a model tester.

Symptom: During a restart, `trades export` exited with 0 and no rows, and `day show` gave the initial state.
An admin node on an isolated host stayed `ready`, and answered with the state from before the partition.

Cause: `ClusterReader::fetch_last_sequence` took the end of the stream from any sequencer replica, also one
that had no leader or had not replayed its log. `confirm_position` did the same, and the health of an admin
node only reflected that its channel had once opened.

Fix: Each read starts with a read barrier, which only a confirmed leader answers, after it has applied its
log. Without one the request gets 503. Only a leader or a current backup confirms a position, and an admin
node that the sequencer does not answer is `sequencer-unavailable`.

Test: `test_admin_node_that_reaches_only_a_stale_replica_fails_its_queries` and
`test_replica_that_has_not_replayed_its_log_answers_no_query` in tests/cluster/test_current_queries.py. Both
got 200 on 22a83c2.

Cost: Queries and exports fail while the sequencer has no leader.
