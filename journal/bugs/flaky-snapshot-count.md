# flaky-snapshot-count: a test counted background reconciliation as requests of the order path

Status: fixed.

Found by: a run of the cluster tests under ASan.

Symptom: `test_clients_keep_trading_with_both_account_services_killed` saw 8 more snapshot requests.

Cause: A gateway's first round of reconciliation reaches accounts 1 and 2 last, up to 5 s after its start. That could
fall within the test. This was read from the code, and the failure was seen once.

Fix: The test's cluster has only those accounts and one round, which ends before the gateway is ready. The fault, the
orders and the assertions are the same.

Test: That test.

Cost: None.
