# heartbeats-4: a reset repeated the reports of a FIX session that had ended cleanly

Status: partly fixed: they still come again, with PossResend, if that session does not show that the client had no gap.
The fix of [brokers-2](brokers-2.md) had caused it.

Found by: a model tester.

Symptom: Trades were unacknowledged at a stop of the adapter, but arrived. The next session had no gap, and the client sent
only its Logout. The following Logon had ResetSeqNumFlag, and got 2,500 Trades again.

Cause: The adapter expects a ResendRequest for undelivered reports until another message arrives, 1 s or more after the
Logon. No Logout counted, because it may refuse the Logon.

Fix: A Logout without a Text counts.

Test: `test_reset_repeats_no_report_after_a_logout_without_a_resend_request` fails without the fix.

Cost: A client that answers a gap with a Logout without a Text, 1 s or more after the Logon, and then resets does not get the
missing reports. FIX requires a ResendRequest there.

Remaining: A session that lasts under 1 s, or whose only later message is a Logout with a Text, or that has none. The expected
failure is that test with a Text. Such a client may have a gap, and then has processed none of the later reports, so omitting
them would lose Trades. A TestRequest would show it, but would change the traffic after such a Logon, and was not tried.
