# replace-count: `account show` counted an order twice during its Replace

Status: fixed

Found by: a model tester.

Symptom: An account with 16 orders showed up to 32.

Cause: The gateway reported the size of its order table, which holds a replacement beside its original.

Fix: It subtracts the unanswered Replaces.

Test: `test_order_counts_once_while_its_replaces_are_unanswered` in
tests/cluster/test_partial_results.py.

Cost: None.
