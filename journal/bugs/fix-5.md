# fix-5: after a lost state directory, a FIX initiator never learned of its open orders

Status: fixed.

Found by: a model tester.

Symptom: The initiator refused the adapter's low MsgSeqNum, and after a reset got no Restated report.

Cause: Each order was restated once, in the connection that the initiator had refused.

Fix: While the account has unknown orders and the Logon has a gap, reports are also saved in `unconfirmed_reports`.
Later connections repeat them with PossResend, until one is in sequence.

Test: `test_restatements_that_the_client_refused_are_repeated`. It fails on 22a83c2.

Cost: A client that did read them and disconnected before it filled the gap gets them twice, with the same ExecID.
