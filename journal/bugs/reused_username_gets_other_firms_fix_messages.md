# After a restore, another firm's FIX login gets the first firm's orders

Status: fixed

Found by: a model tester.

Symptom: A username that was newer than the backup was created again for another firm. Its first logon got the first firm's reports, with ClOrdID,
quantity and price.

Cause: The adapter's rows are keyed by username, which is unique only within a generation. An account id is reused in the same way, so it cannot tell
the logins apart.

Fix: The adapter stores the generation and a 24-bit tag of the password with each login. A logon in another generation with another password deletes
the stored orders and messages. Rows of 0.4.0 have no tag until their next logon, and are deleted if they are of another generation and only of other
accounts.

Test: `test_reused_username_gets_no_stored_report`.

Cost: A firm whose password is reset between its last logon in one generation and its first in the next loses its undelivered reports, and gets
`history_unavailable`. Rows without a tag still leak if the account id is reused too.
