# operator-flaky-move: `cluster move` refused a dead host while its groups were electing

Status: fixed.

Found by: a model tester.

Symptom: `test_replaced_host_completes_every_quorum[dead]` failed on a busy machine: `move`, directly after `down
--force`, said that a peer was `electing`.

Cause: `move` checked the peers once, with a status timeout of 1 s. The runbook has it follow the loss of a host, which
is when groups elect.

Fix: `move` waits up to `--timeout` for the peers, while enough of them answer. A peer that is down is still refused at
once. Statuses that decide an action get 5 s. The failing test is unchanged.

Test: `test_move_waits_for_the_end_of_an_election` in tests/cluster/test_node_control.py. Without the fix the command
exits at once.

Cost: `move` waits for its timeout if the peers run but stay unhealthy.
