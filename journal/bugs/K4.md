# K4: a QuickFIX initiator skipped a report when the adapter stopped during a resend

Status: fixed.

Found by: the developers' own records; a model tester reproduced it.

Symptom: The initiator received 2 of 3 Trades.

Cause: QuickFIX counts a Logout that is ahead of sequence.

Fix: The adapter ends a session without a Logout while it is resending, and after a Logon without a reset until the
client has sent a ResendRequest, or any message a second later.

Test: `test_stop_sends_no_logout_to_a_client_that_may_be_missing_messages`. It fails on 22a83c2.

Cost: In that state the cause is only in the adapter's log.
