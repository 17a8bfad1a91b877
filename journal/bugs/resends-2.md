# resends-2: a repeated FIX Logon with ResetSeqNumFlag lost the missed Trades

Status: fixed.

Found by: a model tester.

Symptom: An order filled while its client was away. The answer to the client's next Logon was lost, and its initiator
logged on again, both times with a reset. It never got the Trade. After a first fix, a reset still lost the reports that TCP had
acknowledged but the client had not processed, and a reset within a session lost those in transit.

Cause: A reset deleted the stored messages that the adapter took for delivered.

Fix: Only an answered TestRequest acknowledges reports, and every reset repeats the others. See [fix-sessions.md](../fix-sessions.md).

Test: `test_report_survives_lost_answers_to_logons_with_a_reset`,
`test_reset_repeats_a_report_that_the_client_received_but_did_not_read`, and the simulator's check `fix_delivery`.

Cost: One TestRequest a second while reports flow. After a connection that ended without the client's Logout, a reset repeats about
the last second of reports, with PossResend.
