# The standby never verifies or repairs its copy

Status: fixed

Found by: a model tester.

Symptom: Corruption at the standby showed only at a promotion, when the cluster that could have repaired it was gone.

Cause: It had no scrub.

Fix: A thread reads the log, the audit record and the trade journal in turn. It replaces a damaged log by a checkpoint, and fetches damaged or missing
audit lines and journal blocks again. See [the design](../verified-promotion.md).

Test: `test_standby_repairs_each_kind_of_file_while_it_follows`.

Cost: The standby reads up to 1.3 million events a second, as a replica does, and its log and audit record for at most 5% of the time. These are the
limits in the code, not measurements.
