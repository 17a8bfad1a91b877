# outdated-standby-files: a standby with outdated secrets or engines counted as current

Status: partly fixed

Found by: a model tester, who rotated secrets and added an engine without copying the files to the standby.

Symptom: `standby status` and every action exited with 0. After the promotion, a confirmed new password was rejected and the previous `admin_token` was back. The
statement omitted the added engine, and no node started.

Cause: A promotion uses the standby's own `cluster.toml` and `secrets.toml`, which nothing compared with the cluster's.

Fix: The standby reports its engine count and fingerprints of its secrets. No action is confirmed while it lacks an engine or the `password_key` in use. Any other
difference in the secrets fails `standby status` and raises the alert. Requiring equality for actions was rejected, because nodes differ by one step throughout a
rotation. A promotion refuses a config with too few engines, and another cluster's `password_key`, with which no login had worked.

Test: `test_outdated_secrets_at_the_standby_are_reported`, `test_engine_that_the_standby_config_lacks_is_reported`,
`test_promotion_refuses_the_files_of_another_cluster`.

Remaining: An outdated `admin_token` or other setting blocks neither actions nor the promotion, which brings a retired token back without a warning.
`test_promotion_mentions_an_admin_token_that_was_not_copied` is an expected failure.
