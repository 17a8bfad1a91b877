# A promotion brings back a retired `password_key`

Status: fixed

Found by: a model tester.

Symptom: A standby that had missed `retire` accepted the retired key's tokens after its promotion.

Cause: Its `secrets.toml` still had the previous key, and nothing shows whether that was retired.

Fix: Those tokens and passwords are [held](../held-credentials.md) like all others, and a restore or a promotion names the unfinished rotation.
Dropping the key would lock out every firm that a rotation in progress has not reached.

Test: `test_restore_holds_and_names_a_password_key_that_may_be_retired`.

Cost: An administrator who resumes the market without finishing the rotation accepts that key.
