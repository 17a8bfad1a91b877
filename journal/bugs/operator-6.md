# operator-6: a cluster that 0.1.0 created could not start once an engine was added

Status: fixed.

Found by: a model tester.

Symptom: Every existing replica failed with "the data directory belongs to another cluster".

Cause: A genesis file of version 3 takes its id from the config's engine count, and nothing called `upgrade_genesis`.

Fix: Each node rewrites such a file as version 4, with the same id, when it first becomes healthy. That also covers
hosts without a replica, and nodes under systemd.

Test: `test_engine_is_added_to_a_stored_cluster` in tests/cluster/test_stored_data.py. Without the fix `up` times out
for the 0.1.0 fixture.

Cost: 0.1.0 cannot read the rewritten file. The cluster must run once with this version before an engine is added.
