# links-4: with an old copy of the FIX state directory, a Trade was lost for good

Status: partly fixed: for an initiator whose Logout has the Text `MsgSeqNum too low`, as QuickFIX's does. Another one must refuse
the Logon within 10 s, or within 500 ms if the copy lacks only messages that the adapter sent. After that, its input
equals that of a client that has read the reports and left, so the adapter cannot tell the two apart.

Found by: a model tester.

Symptom: The Trade followed a Logon that the initiator refused for its low MsgSeqNum, and was never repeated.

Cause: The fix of fix-5 repeated such reports only if the account had unknown orders. Repeating them after every Logon
with a gap would report executions twice.

Fix: Reports wait until the client shows that it has accepted the Logon, by any message but a Logout. Those that a
silent client gets after the timeout are also stored, and repeated with PossResend if its next message is that refusal.
Waiting for the answer to a TestRequest instead would be exact, but would change the message sequence of such logons.

Test: `test_reports_wait_for_a_logon_that_the_client_accepts`, whose cases with an old copy fail without the fix, and
`test_client_has_time_to_refuse_a_logon_without_a_gap`. `test_report_survives_a_late_refusal_of_the_logon` and
`test_only_a_refusal_repeats_reports_and_only_once` fail on 0.2.0. The former's case with another Text is the expected
failure.

Cost: A client that continues its sequence numbers and then sends nothing gets its missed reports 500 ms later.
