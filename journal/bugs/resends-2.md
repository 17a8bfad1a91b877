# resends-2: a repeated FIX Logon with ResetSeqNumFlag lost the missed Trades

Status: partly fixed: a reset still loses reports that TCP acknowledged but the client did not process.

Found by: a model tester.

Symptom: An order filled while its client was away. The answer to the client's next Logon was lost, and its initiator
logged on again, both times with a reset. It never got the Trade.

Cause: The Trade followed the lost answer, and the second reset deleted it.

Fix: The adapter already kept the reports that precede a client's second message, in case that refuses the Logon. If
no such message came, a Logon with a reset now repeats them with PossResend. Withholding them until that message
would delay the reports of every silent client by a heartbeat interval.

Test: `test_report_survives_lost_answers_to_logons_with_a_reset` fails without the fix.

Cost: A client that reads those reports, disconnects without any message, and then resets gets them again, with
PossResend and the same ExecID.

Remaining: After a connection's second message, a reset repeats only what TCP had not acknowledged
([brokers-2](brokers-2.md)). FIX has no acknowledgment of a report, and a Logon with a reset does not say what the client
has. A TestRequest behind each report would show it, but would change the traffic of every client, and was not tried. The
expected failure is `test_reset_repeats_a_report_that_the_client_received_but_did_not_read`. After a crash of the adapter,
the reports in its socket count as delivered unless it had a backlog, and a reset within a session ends the tracking of
earlier reports. A Logon without a reset recovers all but the last case.
