# `standby status` passes with an outdated `cluster.toml`

Status: fixed

Found by: a model tester.

Symptom: After `add-gateway` and `add-admin` the status passed, and the promoted cluster lacked both nodes.

Cause: Only the engine count and the secrets were compared.

Fix: The standby reports a hash of the file with which it started, and `status` compares it with the file in its directory.

Test: `test_status_fails_until_the_standby_has_the_changed_config`.

Cost: Any difference fails the status, also one in a comment. Admin nodes do not compare it, because they keep running through a `reload`.
