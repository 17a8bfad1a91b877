# departures-7: a Restated query released the reject of a live order

Status: fixed

Found by: a model tester. A model found the second execution.

Symptom: A plain session lost one of two accounts before its fence. It resent a live order and at once sent a query with
Restated. The order got `stale_epoch`. A resend that had timed out before the fence got `unavailable` in the same way. On
a new generation's first day, the resend of a filled order executed a second time.

Cause: The query discarded the plain recovery, which filters the rejects of resends. It also canceled the replay of the
day, which finds the highest UserRefNum that an earlier generation executed.

Fix: The query only stops the replay's output. The filter stays until the replay has ended, and for good if the account
has moved.

Test: `SupersededAccountTest.RestatedQueryBehindTheLoginReleasesNoRejectOfAResend` and `.ResendAfterARestatedQueryGetsNoReject`,
`PlainClientTest.RestatedQueryReleasesNoTimeoutOfAResend` and
`test_restated_query_does_not_let_a_resend_execute_again_in_a_new_generation` fail without the fix.

Cost: On a new generation's first day, such a query waits until the gateway has read the day's executions.
