# upgrades-10: `new-generation --genesis` installed another cluster's genesis

Status: fixed.

Found by: a model tester.

Symptom: Another cluster's `genesis.bin.generation-1` was installed with exit code 0, and the right one was then refused.

Cause: The command required only a higher generation. Nothing in a genesis named its cluster.

Fix: The id of a genesis that `new-generation` or `restore` derives covers the cluster's `password_key`, and the
installation checks it first. The previous genesis's id would not do: a host can have missed a generation. A file that
0.2.0 or earlier wrote has no such id, and is accepted as before.

Test: `test_genesis_of_another_cluster_is_refused` in tests/cluster/test_generation_sources.py.

Cost: None. The file format is unchanged.
