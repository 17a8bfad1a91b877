# noisy-account: `bench --noisy-client` left requests unanswered

Status: fixed

Found by: a model tester.

Symptom: With seed 1 on a slow host, the noisy client's requests were still queued at the end of the run.

Cause: The noisy account could be one that the workload puts at its limit, which passes few orders in each round trip.

Fix: The bench takes the login whose first account has the highest balance.

Test: `test_noisy_client_floods_although_the_first_account_is_at_its_limit` in tests/cluster/test_bench.py.

Cost: None.
