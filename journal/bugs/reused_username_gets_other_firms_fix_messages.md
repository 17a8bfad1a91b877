# After a restore, another firm's FIX login gets the first firm's orders

Status: fixed

Found by: a model tester.

Symptom: A username that was newer than the backup was created again for another firm. Its first logon got the first firm's reports, with ClOrdID,
quantity and price.

Cause: The adapter's rows are keyed by username, which is unique only within a generation.

Fix: A login keeps the generation in which it was created, which a genesis of rule version 4 stores and each grant names. A username is never reused
within a generation, so the two identify the login. If the stored rows are of another one, the adapter deletes the orders and messages. Rows of 0.4.0
lack that generation, and are another login's if they precede it. If a genesis of 0.4.0 has dropped it, the earlier rule applies: another password and
none of the stored accounts. A first version used the password alone, and [deleted a firm's own reports](password_reset_deletes_fix_reports.md).

Test: `test_reused_username_gets_no_stored_report`, also with the same account id, and with a further generation before the first logon.

Cost: A login that is created again for the same firm loses its undelivered reports too, and gets `history_unavailable`.
