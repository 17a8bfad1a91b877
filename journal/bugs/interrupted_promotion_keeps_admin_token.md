# An interrupted promotion leaves a cluster that accepts the old `admin_token`

Status: fixed

Found by: a model tester.

Symptom: After a kill between the genesis and the new secrets, the cluster started with the old token.

Cause: The secrets were replaced after the installation.

Fix: They are part of the staging, which a restore shares.

Test: `test_promotion_installs_the_genesis_after_the_new_secrets`.

Cost: None.
