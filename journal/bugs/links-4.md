# links-4: with an old copy of the FIX state directory, a Trade was lost for good

Status: fixed.

Found by: a model tester.

Symptom: The Trade followed a Logon that the initiator refused for its low MsgSeqNum, and was never repeated. A first fix
covered only a refusal within 500 ms or 10 s, or one whose Text had `too low`.

Cause: The adapter sent reports after a timeout, and then inferred a refusal from the Logout's Text.

Fix: A TestRequest follows such a Logon's answer, and reports wait without a timeout for any message but a Logout. See
[fix-sessions.md](../fix-sessions.md).

Test: `test_no_report_follows_a_refused_logon`, `test_reports_wait_for_a_logon_that_the_client_accepts` and
`ReportsWaitWithoutATimeoutUntilTheClientAcceptsTheLogon`.

Cost: Missed reports come one round trip after the Logon.
