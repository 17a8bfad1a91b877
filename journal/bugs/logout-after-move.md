# logout-after-move: `log_out` reported success for a cancel that a move had prevented

Status: fixed. It was a remainder of clients-2, and no release had it.

Found by: `test_cancel_after_a_logout_does_not_take_the_account_from_a_later_login`, which failed in one run.

Symptom: If another login took the account during a recovery, `log_out` succeeded although the order was open. The FIX
adapter omitted its warning if it read the end marker before End of Session.

Cause: The cancels of an account that is not fenced did not count as pending, because waiting gives them no effect.

Fix: They count in both libraries, so `log_out` reports the failure.

Test: `RecoveryTest.CancelStaysPendingAfterAMarkerWithoutCursor` and its Python twin; without the fix nothing is
pending.

Cost: If the session keeps another account, `log_out` waits for its timeout first.
