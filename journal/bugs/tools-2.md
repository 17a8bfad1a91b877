# tools-2: editing a shared setting in cluster.toml broke every query of the running admin nodes

Status: fixed

Found by: a model tester.

Symptom: After `durability` was edited for the next restart, `account show`, exports and restrictions failed.

Cause: `ClusterAccess::load_current_deployment` reloaded the whole config, so its readers sent packets with
settings that the running nodes refuse.

Fix: Only hosts and nodes are reloaded.

Test: `test_setting_that_is_edited_for_the_next_start_does_not_affect_queries`; the query failed on 22a83c2.

Cost: None known.
