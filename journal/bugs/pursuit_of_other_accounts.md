# pursuit_of_other_accounts: after the adapter's crash, a takeover of one account dropped the cancels of the others

Status: fixed

Found by: a model tester.

Symptom: A FIX login had two accounts, and a pending cancel in the second. The adapter crashed, and an OUCH client took the first. The next process logged that it pursued the cancel, but the order stayed live.

Cause: The adapter refused a first session in which an index lacked a grant. That is right for a Logon, but normal for the reconnect of a pursuit.

Fix: A pursuit omits each account that has no grant, and continues with the others.

Test: `test_cancel_after_a_crash_applies_although_another_account_was_taken`.

Cost: None.
