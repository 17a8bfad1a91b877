# heartbeats-4: a reset repeated the reports of a FIX session that had ended cleanly

Status: fixed. The fix of [brokers-2](brokers-2.md) had caused it.

Found by: a model tester.

Symptom: Trades were unacknowledged at a stop of the adapter, but arrived. The next session had no gap, and the client sent
only its Logout. The following Logon had ResetSeqNumFlag, and got 2,500 Trades again.

Cause: The adapter inferred from the time and the Text of the client's messages whether it had a gap.

Fix: The answer to the TestRequest after the Logon acknowledges those reports. See [fix-sessions.md](../fix-sessions.md).

Test: `test_reset_repeats_no_report_after_a_logout_without_a_resend_request`, with and without a Text.

Cost: None.
