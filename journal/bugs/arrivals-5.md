# arrivals-5: orders for a superseded account of a plain login with several accounts got no reply

Status: open. 22a83c2 accepted those orders, because its earlier login took the account.

Found by: a model tester.

Symptom: A later login took one account of a waiting login. The session stayed open, and its new orders for that account
had no reply.

Cause: A plain session withholds a reject until a fence shows that the order is no resend. A moved account gets no
fence.

Fix: A reject that names the order, even `outcome_unknown`, would be wrong for the resend of a live order. Two attempts
failed. Closing the session cancels the other accounts' orders ([verdicts-2](verdicts-2.md)). An unrequested Rejected
`stale_epoch` with UserRefNum 0 is not in the protocol of 22a83c2, and the outside audit's seed 20511 failed on it. A
client can request that report with `+report_moves`. A full fix needs the account's highest UserRefNum, which an engine
gives only in reply to a valid fence. A new engine request for it was not tried.

Test: `SupersededAccountTest.KnownBugOrderAfterTheMoveIsRejected`.

Cost: None.
