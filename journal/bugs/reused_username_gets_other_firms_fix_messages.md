# After a restore, another firm's FIX login gets the first firm's orders

Status: fixed, but open if the account id is reused too

Found by: a model tester.

Symptom: A username that was newer than the backup was created again for another firm. Its first logon got the first firm's reports, with ClOrdID,
quantity and price.

Cause: The adapter's rows are keyed by username, which is unique only within a generation.

Fix: A logon in another generation, with another password and none of the stored accounts, deletes the stored orders and messages. The adapter keeps a
24-bit tag of the password for that. A first version ignored the accounts, so it also covered a reused account id, but it [deleted a firm's own
reports](password_reset_deletes_fix_reports.md). That case needs an identity of the login from the gateway.

Test: `test_reused_username_gets_no_stored_report`, whose case with the same account id is an expected failure.

Cost: A firm that gets a new password and entirely other accounts around a new generation loses its undelivered reports, and gets
`history_unavailable`.
