# outdated-standby-files: a standby with outdated secrets or engines counted as current

Status: fixed

Found by: a model tester, who rotated secrets and added an engine without copying the files to the standby.

Symptom: `standby status` and every action exited with 0. After the promotion, a confirmed new password was rejected and the previous `admin_token` was back. The
statement omitted the added engine, and no node started.

Cause: A promotion uses the standby's own `cluster.toml` and `secrets.toml`, which nothing compared with the cluster's.

Fix: The standby reports its engine count and fingerprints of its secrets. No action is confirmed while it lacks an engine or the `password_key` in use. Any other
difference in the secrets fails `standby status` and raises the alert. Requiring equality for actions was rejected, because nodes differ by one step throughout a
rotation. A promotion refuses a config with too few engines, and another cluster's `password_key`, with which no login had worked. It always draws a
new `admin_token`, because the standby cannot know that its own is still valid.

Test: `test_outdated_secrets_at_the_standby_are_reported`, `test_engine_that_the_standby_config_lacks_is_reported`,
`test_promotion_refuses_the_files_of_another_cluster`, `test_promotion_restores_no_retired_admin_token`.

Cost: Remote callers need the new `admin_token` after a promotion. Other settings are those of the standby's `cluster.toml`.
