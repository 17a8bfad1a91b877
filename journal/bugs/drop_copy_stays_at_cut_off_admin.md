# drop_copy_stays_at_cut_off_admin: The drop copy stayed at an admin node that could not reach an engine

Status: fixed

Found by: a model tester.

Symptom: It logged that a healthy engine was unavailable, and sent none of its reports.

Cause: That page has the status 200 and a warning, so the client kept the node.

Fix: A warning selects the next node, at most every 2 s. So it does in `orders export --follow`.

Test: `test_admin_node_that_reaches_no_engine_is_left`.

Cost: While an engine and an admin node are both down, each attempt at that node delays the other engines' reports by a
failover.
