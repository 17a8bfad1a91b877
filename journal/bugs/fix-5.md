# fix-5: after a lost state directory, a FIX initiator never learned of its open orders

Status: fixed.

Found by: a model tester.

Symptom: The initiator refused the adapter's low MsgSeqNum, and after a reset got no Restated report.

Cause: Each order was restated once, in the connection that the initiator had refused.

Fix: Reports wait until the client has accepted the Logon; see links-4.md.

Test: `test_reports_wait_for_a_logon_that_the_client_accepts`.

Cost: As in links-4.md.
