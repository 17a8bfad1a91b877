# upgrades-10: `new-generation --genesis` installed another cluster's genesis

Status: fixed.

Found by: a model tester.

Symptom: Another cluster's `genesis.bin.generation-1` was installed with exit code 0, and the right one was then refused.

Cause: The command required only a higher generation. Nothing in a genesis named its cluster.

Fix: The id of a genesis that `new-generation` or `restore` derives covers the cluster's `password_key`, and the
installation checks it first. The previous genesis's id would not do: a host can have missed a generation. A file that
0.2.0 or earlier wrote has no such id. It must have a password hash in common with the host's genesis, because those
depend on the key too.

Test: `test_genesis_of_another_cluster_is_refused` in tests/cluster/test_generation_sources.py. Both cases of
`LegacyGenesisTest` fail without the comparison of hashes. Two files that cb9feb4 wrote gave the same results.

Cost: The file format is unchanged. If every password was reset between the two generations, only the release that
wrote such an old file can install it.
