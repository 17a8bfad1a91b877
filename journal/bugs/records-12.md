# records-12: `new-generation` installed another cluster's balances and trades

Status: fixed.

Found by: a model tester.

Symptom: With a foreign `--source`, the command exited with 0.

Cause: It compared only the generation.

Fix: The genesis ids in each source's `replica.state` and log must be the cluster's. Engine sources are checked too.
Files of 0.1.0 have no id.

Test: `test_source_of_another_cluster_is_refused` in tests/cluster/test_generation_sources.py. Without the fix the
command succeeds.

Cost: None.
