# arrivals-5: orders for a superseded account of a plain login with several accounts got no reply

Status: open. 22a83c2 accepted those orders, because its earlier login took the account.

Found by: a model tester.

Symptom: A later login took one account of a waiting login. The session stayed open, and its new orders for that account
had no reply.

Cause: A plain session withholds a reject until a fence shows that the order is no resend. A moved account gets no
fence.

Fix: A reject would be wrong for the resend of a live order. Closing the session with a debug packet was tried and
reverted: the audit met the case, and takes any new debug packet for a malformed request. That fix needs an audit rule for
this close, with an independent review.

Test: `LoginOrderTest.KnownBugOrderForASupersededAccountClosesAPlainSession`.

Cost: None.
