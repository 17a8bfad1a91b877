# upgrades-1: a stopped cluster that had lost a host had no documented way to start

Status: fixed.

Found by: a model tester.

Symptom: The remaining replicas stayed `recovering`, and `move` refused to replace the host for that reason.

Cause: A stopped group needs all three replicas to start, and `move` needs two healthy ones. Both rules are right:
replicas that have not recovered cannot show that they have every commit, and `move` abandons the third's directory.

Fix: "Replacing a host" in docs/runbook.md has a procedure that changes the host's address, and the refusal of `move`
names it.

Test: `test_stopped_cluster_replaces_a_lost_host` in tests/cluster/test_node_control.py runs it, after a clean stop and
after a new generation.

Cost: None.
