# departures-7: a Restated query releases the reject of a live order

Status: partly fixed. The resend of a live order still gets `stale_epoch` if it and the query both precede the gateway's
discovery that the account has moved. The client must mix both recovery modes.

Found by: a model tester.

Symptom: A plain session lost one of two accounts before its fence. It resent a live order and at once sent a query with
Restated. The order got `stale_epoch`.

Cause: The query discards the plain recovery, which filters the rejects of resends, before the order is decided.

Fix: Batched requests are decided first. That does not cover an order that is held for the takeover: the filter would
have to outlive the recovery, which was not tried.

Test: `SupersededAccountTest.RestatedQueryReleasesNoRejectOfAResend` fails without the fix.
`KnownBugRestatedQueryBehindTheLoginReleasesNoRejectOfAResend` shows the remainder.

Cost: None.
