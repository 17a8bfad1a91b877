# drains-2: a refused gateway login hid another client's login from the FIX adapter

Status: partly fixed. A login for a new session that the adapter abandons still counts: after a timeout, or if the FIX
client disconnects first, even with a wrong password. The symptom then remains; see fix-2.md. Not counting those gave
`outcome_unknown` without any other client (adapter-2.md).

Found by: a model tester.

Symptom: An order was lost in a crash of the adapter, and an OUCH client traded with its UserRefNum. After a logon whose
first gateway was drained, that execution was reported as a Trade of the lost order.

Cause: The adapter compares the account's epoch with its own count of logins. That count included logins that a gateway
refused, and resumes that were not accepted. Neither takes an epoch.

Fix: A login is subtracted if it is rejected, or if the peer closes its connection before the answer. A resume is never
counted. Subtracting only at Login Rejected failed, because a drained gateway closes without an answer.

Test: `test_drained_gateway_does_not_hide_an_ouch_login` fails without the fix.
`test_failed_gateway_login_does_not_hide_an_ouch_login` covers Login Rejected; its `timeout` case is expected to fail.
An unanswered resume has no test.

Cost: If a connection is closed between a login's taking an epoch and its answer, an unanswered order's own later fill
can get `outcome_unknown`.
