# restore-retired-token: a restore brings back an `admin_token` that was retired after the backup

Status: fixed

Found by: a model tester.

Symptom: The retired token got 401 before `cluster restore`, and 200 after it. A retired `cluster_key` returned too, also in a promotion.

Cause: A restore copied the backup's `secrets.toml`.

Fix: A restore and a promotion draw a new `admin_token` and `cluster_key`, and drop their next and previous values.

Test: `test_restore_brings_back_no_retired_secret`.

Cost: Every host and every remote caller needs the new `secrets.toml` or token after a restore. A restored cluster cannot ask its former standby
whether that was promoted, so it trades, but confirms no action.
