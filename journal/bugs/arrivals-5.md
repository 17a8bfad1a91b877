# arrivals-5: orders for a superseded account of a plain login with several accounts got no reply

Status: fixed

Found by: a model tester.

Symptom: A later login took one account of a waiting login. The session stayed open, and its new orders for that account
had no reply.

Cause: A plain session withholds a reject until a fence shows that the order is no resend. A moved account gets no
fence.

Fix: The gateway reads the account's highest UserRefNum from every engine without a fence (`OrderIdLookups`), and
rejects the orders above it. It repeats the request until each engine has the account's current epoch, because an
earlier session's order can be accepted until then. Lower numbers are resends, and get no reply.

On a new generation's first day, no engine knows the day's earlier numbers. The lookup then also reads the earlier
generations' executions from the journal, which needs no ledger. If some are missing, higher numbers get
`outcome_unknown`. For the same reason, one engine's fence no longer releases a reject on that day: the resend of a
filled order could get `stale_epoch` or `unavailable`.

Two earlier attempts failed. Closing the session cancels the other accounts' orders ([verdicts-2](verdicts-2.md)). An
unrequested Rejected `stale_epoch` with UserRefNum 0 is not in the protocol of 22a83c2, and the outside audit's seed
20511 failed on it.

Test: `SupersededAccountTest.OrderAfterTheMoveIsRejected` fails without the fix.
`NumberedLoginTest.SupersededAccountRejectsNoOrderThatAnUnfencedEngineCanAccept` checks the wait.
`test_superseded_account_rejects_an_order_in_a_new_generation` and `InheritedDayTest` fail without the part for a new
generation.

Cost: Two message types, and for each such account one log entry at the sequencer and at each engine. The latter repeats
every 50 ms while the new owner's fence is missing. On a new generation's first day, a plain client's rejects wait while
any engine is down.
