# desk-17: with three admin nodes, `audit list` was out of order

Status: fixed

Found by: a model tester.

Symptom: Of 30 sequential actions, 10 pairs were swapped.

Cause: A record went to one peer before the answer, so the third node's logical clock lagged.

Fix: It goes to every peer, in parallel.

Test: `test_three_admin_nodes_list_sequential_actions_in_order` in tests/cluster/test_audit_record.py.

Cost: With three or more admin nodes, a paused one delays actions by up to 2 s, as it already did with two. A
kill waits 100 ms.
