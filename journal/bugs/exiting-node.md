# exiting-node: `cluster up` failed directly after a SIGKILL

Status: fixed

Found by: a model tester.

Symptom: `up` started nothing for a killed node, and then reported that it had exited.

Cause: A process holds the lock on its pid file until the kernel has freed its memory.

Fix: `up` first waits for a process that has got SIGKILL or has released its address space.

Test: `test_up_replaces_nodes_that_are_still_exiting` in
tests/cluster/test_partial_results.py.

Cost: None.
