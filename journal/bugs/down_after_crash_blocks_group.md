# down_after_crash_blocks_group: With one site down, `down` and `up` after a crash blocked a group

Status: fixed. 0.4.0 has no witness, so any `down` blocks there.

Found by: a model tester, after the fix of [down_discards_witness](down_discards_witness.md).

Symptom: With one site down and 10 ms between the others, a survivor's nodes crashed. `down` exited with 0. After `up`, a replica reported `blocked`, and trading stopped. No data was lost.

Cause: `down` starts a crashed replica to store its marker. It stopped that process before it knew that the third replica was down, so the stop named no witness. `down` then removed the marker.

Fix: If a peer of a crashed replica does not answer and the other does, `down` waits up to 5 s for `replication_has_witness`. While a peer on another host is silent, it keeps the marker of each replica
that had already ended and reports no witness, and says so. The first fix kept none if both peers were silent, or at a second `down`; a model tester found both.

Test: `test_down_after_a_crash_blocks_no_group_while_a_site_is_down` and `test_repeated_down_keeps_a_crashed_replicas_marker_while_no_peer_answers`.

Cost: `down` after a crash asks every node for its status, which takes 1 s if a host is unreachable, and then waits up to 5 s. A kept marker stays in `/dev/shm` until a `down` at which both peers answer, or `down --force`.
