# firm_password_reset_gets_http_500: After generation 0, a firm's password reset with a guessable request id got HTTP 500

Status: fixed

Found by: a model tester.

Symptom: The command reported an unknown outcome at every retry, instead of the refusal. No release has this bug.

Cause: `submit_new_password` submits a deposit without an account to look up the id. `select_venue_key` took it for a
transfer, and read the call's `account_id`, which does not exist.

Fix: `select_venue_key` ignores an event without an account.

Test: `test_firms_password_reset_with_a_guessable_id_is_refused_in_a_later_generation`.

Cost: None.
