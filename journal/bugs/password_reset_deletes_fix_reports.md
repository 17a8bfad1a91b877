# A password reset around a new generation deletes the same firm's FIX reports

Status: fixed

Found by: a model tester.

Symptom: The login's order got neither its Trade nor its Canceled. No release has this.

Cause: The first fix of [a reused username](reused_username_gets_other_firms_fix_messages.md) took a new password for a new owner.

Fix: A login that still has one of its stored accounts keeps its rows.

Test: `test_login_keeps_its_orders_after_a_password_reset_and_a_new_generation`.

Cost: None.
