# drains-2: a refused gateway login hid another client's login from the FIX adapter

Status: fixed

Found by: a model tester.

Symptom: An order was lost in a crash of the adapter, and an OUCH client traded with its UserRefNum. After a logon whose
first gateway was drained, that execution was reported as a Trade of the lost order.

Cause: The adapter compares the account's epoch with its own count of logins. That count included logins that a gateway
refused, and resumes that were not accepted. Neither takes an epoch.

Fix: The count is gone: the sequencer identifies the adapter's logins by a client token (fix-2.md). Subtracting the
refused logins had left those that timed out, for which a 7 s pause of the sequencer sufficed.

Test: `test_drained_gateway_does_not_hide_an_ouch_login` fails without either fix.
`test_failed_gateway_login_does_not_hide_an_ouch_login[timeout]` fails on 0.2.0.

Cost: See fix-2.md.
