# tokens-3: after a late refusal of a Logon, a FIX application got each Trade twice

Status: fixed

Found by: a model tester.

Symptom: A QuickFIX initiator refused a Logon after 11 s and reconnected without a reset. It got each report that had
followed that Logon by a resend, and again with PossResend.

Cause: The fix of links-4 repeated those reports, but left them in the message store.

Fix: The transaction that queues them for the next logon also overwrites their stored messages, so a resend has a
GapFill for them.

Test: `test_no_report_follows_a_refused_logon`. Since the fix of [links-4](links-4.md), there is no such report to overwrite.

Cost: None.
