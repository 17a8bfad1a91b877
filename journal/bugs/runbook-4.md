# runbook-4: a hung gateway blocked `restart` and `down`

Status: fixed

Found by: a model tester.

Symptom: `restart` refused a hung gateway whose peer was hung too, and without a name it waited at the healthy peer.
`down` stopped only the other gateways, and failed after 60 s.

Cause: `restart` required redundancy for a node that served nothing, and took the nodes in config order. `down` sent
only SIGTERM.

Fix: `restart` first replaces all stopped, paused and hung nodes, and then waits for their health. `--check` passes a
hung node. `down` kills a gateway that is hung or has not exited after 60 s. It still reports any other such node
instead, since that one has data to store.

Test: `test_hung_gateway_blocks_no_command` and `test_restart_replaces_a_group_of_paused_and_crashed_replicas` in
tests/cluster/test_node_control.py fail without the fix.

Cost: More status requests.
