# fix-0: one unauthenticated Logon aborted the FIX adapter

Status: fixed.

Found by: a model tester.

Symptom: A Logon without SendingTime ended the process with SIGABRT. Within a session, a missing header field closed the
connection or got the wrong kind of reject.

Cause: QuickFIX's dictionary requires no header field, and the conversion of the empty time threw an exception that
nothing caught.

Fix: The decoder requires SenderCompID, TargetCompID and SendingTime, and the Logon check catches every QuickFIX
exception.

Test: `test_refused_logons_name_the_cause_and_change_nothing` and
`test_missing_header_fields_and_large_integers_are_rejected`. They fail on 22a83c2.

Cost: None known.
