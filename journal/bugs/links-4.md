# links-4: with an old copy of the FIX state directory, a Trade was lost for good

Status: partly fixed: for an initiator that refuses a Logon within 10 s, or within 500 ms if the copy lacks only
messages that the adapter sent.

Found by: a model tester.

Symptom: The Trade followed a Logon that the initiator refused for its low MsgSeqNum, and was never repeated.

Cause: The fix of fix-5 repeated such reports only if the account had unknown orders. Repeating them after every Logon
with a gap would report executions twice.

Fix: Reports wait until the client shows that it has accepted the Logon, by any message but a Logout. The stored copies
and their PossResend are gone. A TestRequest would make the wait exact, but would change the message sequence of every
logon.

Test: `test_reports_wait_for_a_logon_that_the_client_accepts`, whose cases with an old copy fail without the fix, and
`test_client_has_time_to_refuse_a_logon_without_a_gap`. `test_report_survives_a_late_refusal_of_the_logon` is expected
to fail.

Cost: A client that continues its sequence numbers and then sends nothing gets its missed reports 500 ms later.
