# reused-replace-number: a request that reused an ignored Replace's number got no reply

Status: fixed

Found by: a model tester.

Symptom: An order filled while its Replace was in flight, and the client reused that number for an Enter or a Mass
Cancel. The Replace's engine did not answer for `hold_timeout`. The request had no effect and never got a report.

Cause: Such a request waits for the Replace's answer. If a timeout, a disconnect or the market open ended the wait, the
gateway took the request for a resend.

Fix: The reject is kept until the earlier Replaces are answered, and is sent unless one of them used that number or a
higher one. A wait without a timeout would block the account's later requests, and a close would end a session that only
resent its Replace, while no login can complete.

Test: `RequestOrderTest.TimedOutReuseOfAnIgnoredReplacesIdIsRejectedOnce` and
`.RejectOfAReusedReplaceIdPrecedesTheStartOfDay` fail without the fix. `.TimedOutResendOfAReplaceGetsNoReject` checks
the resend.

Cost: The reject comes only when that engine answers. More than 1,024 waiting rejects of one account close its session.
