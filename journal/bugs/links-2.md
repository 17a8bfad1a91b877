# links-2: a FIX session that had logged out took the account back, and its mass cancel hit later orders

Status: fixed. The fix of connectors-4 had caused it.

Found by: a model tester.

Symptom: A standby adapter's session ended, and an order that it had entered after the mass cancel was canceled.

Cause: For 30 s after a close, the adapter pursued pending cancels with ordinary logins, which take the account from any
session.

Fix: Those logins use the session name `IFEPOCH`, which the sequencer grants only if the account has had no later owner.

Test: `test_cancel_after_a_logout_does_not_take_the_account_from_a_later_login`, which fails without the fix, and
`LoginTest.ConditionalLoginSparesALaterSession`.

Cost: If another session has had the account, or the adapter's own last login got no end marker, the cancels wait for
the next logon.
