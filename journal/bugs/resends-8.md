# resends-8: one order in flight at the open disabled the libraries' next resume

Status: fixed.

Found by: a model tester.

Symptom: An order was unanswered at System Event `S`, and then accepted. When the connection closed much later, both
libraries started a new session. During a sequencer outage it could not complete, so a cancel had no effect. It also
took back an account that had moved.

Cause: One flag of the account prevented a resend into the new day, and only a new session or the next open cleared it.

Fix: Each table entry that exists at `S` has the flag, until it is accepted or removed.

Test: `ClientTradingDayTest.ResumesOnceEveryEntryThatCrossedTheOpenIsAnsweredOrClosed` and its counterpart in
`test_account.py`. Both fail without the fix.

Cost: One more pass over the order table at a disconnect.
