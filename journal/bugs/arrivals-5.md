# arrivals-5: orders for a superseded account of a plain login with several accounts got no reply

Status: partly fixed. The orders still get no reply on the trading day on which a new generation began. No engine knows
that day's earlier numbers, so any order may be a resend. 22a83c2 accepted those orders, because its earlier login took
the account.

Found by: a model tester.

Symptom: A later login took one account of a waiting login. The session stayed open, and its new orders for that account
had no reply.

Cause: A plain session withholds a reject until a fence shows that the order is no resend. A moved account gets no
fence.

Fix: The gateway reads the account's highest UserRefNum from every engine without a fence (`OrderIdLookups`), and
rejects the orders above it. It repeats the request until each engine has the account's current epoch, because an
earlier session's order can be accepted until then. Lower numbers are resends, and get no reply.

Two earlier attempts failed. Closing the session cancels the other accounts' orders ([verdicts-2](verdicts-2.md)). An
unrequested Rejected `stale_epoch` with UserRefNum 0 is not in the protocol of 22a83c2, and the outside audit's seed
20511 failed on it.

Test: `SupersededAccountTest.OrderAfterTheMoveIsRejected` fails without the fix.
`LoginTest.SupersededAccountRejectsNoOrderThatAnUnfencedEngineCanAccept` checks the wait.
`test_superseded_account_rejects_an_order_in_a_new_generation` shows the remainder, as an expected failure.

Cost: Two message types, and for each such account one log entry at the sequencer and at each engine. The latter repeats
every 50 ms while the new owner's fence is missing.
