# operator-18: `cluster restart` could not replace a hung gateway

Status: fixed.

Found by: a model tester.

Symptom: The command exited with 1 after 60 s, although the runbook prescribes it.

Cause: It sent only SIGTERM, on which a blocked event loop cannot act.

Fix: It kills a node that is `hung`, or that has not stopped after 60 s. The marker stays, so a replica loses nothing.

Test: `test_restart_replaces_a_hung_gateway` in tests/cluster/test_node_control.py. Without the fix the process does not
end.

Cost: None.
