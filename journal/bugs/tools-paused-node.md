# tools-paused-node: `new-generation` took a paused node for stopped

Status: fixed.

Found by: a model tester.

Symptom: With a paused node that a service manager had started, the command exited with 0 and archived that node's data
directory.

Cause: Such a node has no pid file and does not answer, and nothing else was checked.

Fix: The command also fails if a local data directory is locked.

Test: `test_paused_node_of_a_service_manager_is_not_taken_for_stopped` in tests/cluster/test_generation_sources.py.
Without the fix the command succeeds.

Cost: None.
