# restore-retired-token: a restore brings back an `admin_token` that was retired after the backup

Status: open

Found by: a model tester, after the same fault in [a promotion](outdated-standby-files.md).

Symptom: The retired token got 401 before `cluster restore`, and 200 after it.

Cause: A restore copies the backup's `secrets.toml`, as in 0.3.1.

Fix: None. The runbook has the operator repeat each `rotate-secret` before the market resumes. Drawing a new token, as a promotion does, would break
every remote caller after each restore, and the backup's passwords and operator tokens would still return.

Test: `test_restore_brings_back_no_retired_admin_token`, an expected failure.

Cost: None.
