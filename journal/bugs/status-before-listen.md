# status-before-listen: a test asked a gateway for its status before it listened

Status: fixed. The product was right.

Found by: CI, in one run of `test_group_restored_from_an_older_copy_stops`.

Symptom: `ConnectionRefusedError` in the test's last line.

Cause: `start_nodes(timeout=0)` returned as soon as the processes existed. The test then waited for two engine replicas
only, and a gateway that started more slowly had no HTTP port yet.

Fix: That function waits until every running node answers status requests, for all four of its callers.

Test: With a quarter of the node starts delayed by up to 1.5 s, 2 of 8 runs of the test failed before, and 0 of 16 after.

Cost: None.
