# resends-2: a repeated FIX Logon with ResetSeqNumFlag lost the missed Trades

Status: fixed

Found by: a model tester.

Symptom: An order filled while its client was away. The answer to the client's next Logon was lost, and its initiator
logged on again, both times with a reset. It never got the Trade.

Cause: The Trade followed the lost answer, and the second reset deleted it.

Fix: The adapter already kept the reports that precede a client's second message, in case that refuses the Logon. If
no such message came, a Logon with a reset now repeats them with PossResend. Withholding them until that message
would delay the reports of every silent client by a heartbeat interval.

Test: `test_report_survives_lost_answers_to_logons_with_a_reset` fails without the fix.

Cost: A client that reads those reports, disconnects without any message, and then resets gets them again, with
PossResend and the same ExecID. A reset still discards the reports in transit on a connection that had a second message.
