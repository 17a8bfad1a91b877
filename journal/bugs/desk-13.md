# desk-13: `--config` was ignored if the environment named another cluster

Status: fixed

Found by: a model tester.

Symptom: `account kill 1 --config STAGING` killed the account in the cluster of `KESTREL_ADMIN_URL`.

Cause: The config only supplied values that the variables had not set.

Fix: With `--config`, no variable is read.

Test: `test_config_option_overrides_the_environment` in tests/cluster/test_request_ids.py; on 22a83c2 the
other cluster had the kill.

Cost: None known.
