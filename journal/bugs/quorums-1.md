# quorums-1: a replaced leader answered queries with stale state

Status: fixed (also quorums-2)

Found by: a model tester of the core.

Symptom: After a sequencer's handover on a lossy link, `trades export` succeeded without confirmed trades, and
`instrument list` without a confirmed halt. After a partition and a backup's restart, a replaced password opened a
lasting session (quorums-2). `account show` could take a reserved amount from a replaced engine leader, and a backup its
count of undelivered trades.

Cause: The fix of [desk-24](desk-24.md) used a lease: a leader answered for `leader_timeout` after a backup's last ack.
A handover and a restarted voter both elect another leader within that time.

Fix: All three reads wait until a backup has answered a heartbeat that was sent after the read began (`ReadIndex`). The
leader sends that heartbeat at once for barriers and exposure queries.

Test: `test_replaced_sequencer_leader_answers_no_query` and
`test_reserved_amount_never_comes_from_a_replaced_engine_leader` both got the stale answer without the fix.
`FailoverTest.LeaderThatRestartedVotersReplaceConfirmsNoRead` fails with a lease of 50 ms. The random fault simulation
checks each read too, but its 60 seeds do not catch that lease. No test covers the backup's read.

Cost: A login and a query wait for one more round trip between replicas. `account show` waits 5 ms more for the engines.
