# After a restore, a reset password, a disabled login and a revoked operator's token work again

Status: fixed

Found by: a model tester.

Symptom: Each was accepted as soon as the restored cluster ran, and the runbook did not list the login actions among those to repeat.

Cause: The genesis has the backup's credentials, and no surviving file shows which were revoked later. A promotion can lose an unconfirmed revocation
in the same way.

Fix: The halt with which a restore or a promotion starts also holds the genesis's passwords and operator tokens, until an administrator ends it. One
that is replaced works at once. The command's output and the runbook list the actions to repeat first. See [the design](../held-credentials.md).

Test: `tests/cluster/test_restored_credentials.py`.

Cost: No client can log in before `market resume`, and the first actions need the new `admin_token`. A restore or a promotion activates rule version
4, so 0.4.0 cannot run its result.
