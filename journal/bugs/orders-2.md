# orders-2: a withdrawal made a held order that fitted get `insufficient_balance`

Status: fixed. The fix of K10 had introduced it, and no release had it.

Found by: a model tester of order entry, who reviewed the fix of K10.

Symptom: A withdrawal took what a later Cancel had released, and the held order was then refused although enough
remained.

Cause: The held order must not use that release, so it was subtracted a second time.

Fix: A withdrawal is decided ahead of the held requests, and waits for them if it needs a later release.

Test: `RequestOrderTest.WithdrawalOfWhatALaterCancelReleasedLeavesAHeldOrderItsShare`; without the fix the order was
refused.

Cost: Such a withdrawal waits for the account's held requests.
