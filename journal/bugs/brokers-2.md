# brokers-2: the FIX adapter discarded its unwritten reports at a close, and a reset lost them

Status: fixed. [resends-2](resends-2.md) has since replaced the tracking of TCP acknowledgments.

Found by: a model tester.

Symptom: A client on a slow link logged out during a burst of 40,000 Trades, or the adapter got SIGTERM. The Logout and
about 6,000 Trades were never written. The next Logon had ResetSeqNumFlag, and did not get them.

Cause: The socket closed after one partial write, and a reset deleted the stored messages whether or not they were delivered.
Every other end of a connection had the second defect, and so did the answers to requests that were processed after a close.

Fix: A closed connection keeps writing while the client makes progress. The adapter tracks the first report that TCP has
not acknowledged, and stores its MsgSeqNum at a close and during a backlog. A resend advances it. A Logon with a reset
repeats the reports from there, with PossResend. The number is a row of `deferred_messages`, so the schema is unchanged.

Test: `test_reset_repeats_the_reports_that_were_not_delivered`, `test_undelivered_reports_outlast_a_logon_without_a_resend`
and `test_next_logon_gets_the_answers_that_followed_the_close` fail without the fix.

Cost: A report whose acknowledgment was lost or late comes again after a reset, with PossResend and the same ExecID. A stop
waits for up to 30 s for a slow reader, and 2 s for one that reads nothing. A round makes one more system call for each
connection with unacknowledged output. A reset copies the undelivered reports in one step ([heartbeats-2](heartbeats-2.md)).
