# runbook-1: after two lost disks, `down` and `new-generation` refused each other's precondition

Status: fixed

Found by: a model tester.

Symptom: Once two replicas had started on empty disks and were `blocked`, `down` always failed, and `new-generation`
asked for `down`.

Cause: A replica keeps another directory's marker until it votes, and a blocked one never votes. Both commands took that
marker for one that a clean stop would store.

Fix: They compare directory ids, as the replica does. `down` keeps such a marker with a warning, because its directory
may only be unmounted, and `new-generation` ignores it.

Test: `test_group_that_ran_without_two_disks_recovers_after_down` in tests/cluster/test_node_control.py fails without
the fix. Its second case puts the disks back and finds the acknowledged order.

Cost: None.
