# One corrupt audit line makes every promotion fail, after it has barred the old site

Status: fixed

Found by: a model tester.

Symptom: The promotion failed with and without `--accept-data-loss`, and the old site no longer started.

Cause: The promotion record was also the signal that stopped the follower, so it preceded every step that can fail. The audit merge had no way to skip
a line.

Fix: A lock pauses the follower, and the record is written once everything is staged. A corrupt line needs `--accept-data-loss`, which keeps the
file's intact lines and names the loss. See [the design](../verified-promotion.md).

Test: `test_promotion_keeps_or_states_or_refuses_after_damage_to_any_file` and `test_refused_promotion_leaves_the_old_site_and_its_standby_usable`.

Cost: A running standby of 0.4.0 does not pause, so the promotion asks to stop it.
