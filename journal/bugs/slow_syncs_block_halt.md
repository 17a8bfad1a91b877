# slow_syncs_block_halt: With sequencer syncs of 2 s, no halt, suspension or limit took effect

Status: fixed

Found by: a model tester.

Symptom: `market halt` exited with 2 after 45 s, and orders were accepted throughout. Faster syncs delayed the halt by
about 15 syncs.

Cause: An ordered action first reads the action clock. That reply was output for an admin node, so it waited for two
syncs, longer than its timeout of 3 s.

Fix: Each serving replica also sends the reply as a datagram when it applies the request. A reading needs only its
commit, which no generation loses. Exempting the reply inside the channel would not do: it would still wait behind the
confirmation of an earlier kill. A reading outside the log could be ahead of the clock after a leader change, and then
undo a later action.

Test: `test_controls_take_effect_while_their_confirmations_wait_for_a_sync`. With syncs of 2 s, the halt now takes
effect after 0.2 s.

Cost: Three datagrams for each reading. An admin node of 0.4.0 ignores them.
