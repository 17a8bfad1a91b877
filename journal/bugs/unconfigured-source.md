# unconfigured-source: `new-generation` ignored the `--source` of a node that the config lacked

Status: fixed.

Found by: a model tester, in the code.

Symptom: With a backup's `cluster.toml`, the voided executions of an engine that was added later were omitted without a
message.

Cause: The command accepted any node's name, and read only the configured engines.

Fix: It refuses the directory of an engine replica or admin node that the config lacks.

Test: `test_source_of_a_node_that_the_config_lacks_is_refused` in tests/cluster/test_generation_sources.py.

Cost: None.
