# replayed-login-order: `new-generation` granted a login that the sequencer had refused

Status: fixed

Found by: a model, while fixing [renewals-1](renewals-1.md).

Symptom: A login waited through a restart of all sequencer replicas and yielded to a later one. While the log still had
that entry, `cluster new-generation` failed with "the log contradicts the committed event".

Cause: The command's replay did not pass `on_log_time_skipped` to the sequencer, so it ordered the logins differently.

Fix: It passes that call, and `on_view_started`.

Test: `test_new_generation_replays_a_login_that_yielded_after_a_sequencer_restart` fails without the fix.

Cost: None.
