# refused_drop_copy_logon_ends_session: a refused drop copy Logon ended the login's working session

Status: fixed

Found by: a model tester.

Symptom: A second client with a MsgSeqNum that was too low was refused, and the first got a Logout.

Cause: The older connection was closed before the Logon's check.

Fix: It is closed after the check, or first only if the login now belongs to another firm.

Test: `test_refused_drop_copy_logon_leaves_the_working_session`.

Cost: None.
