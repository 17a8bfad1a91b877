# retired_operator_token_becomes_admin: with `--config`, a retired token became `admin_token`

Status: fixed

Found by: a model tester.

Symptom: A revoked viewer's deposit applied once its `password_key` was retired.

Cause: The command took a token that no current key had issued for another cluster's, and used the directory's `admin_token`.

Fix: It refuses such a token. Both kinds of token have 64 hexadecimal digits, so a retired one cannot be told from a foreign one.

Test: `test_config_option_does_not_replace_a_retired_token`. `test_config_option_overrides_the_environment` now expects the refusal, and still that
no action reaches the wrong cluster.

Cost: A shell that has another cluster's token in `KESTREL_ADMIN_TOKEN` must unset it to use `--config`.
