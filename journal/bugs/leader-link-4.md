# leader-link-4: A leader with 85% loss in both directions failed its handover again and again

Status: fixed

Found by: a model tester.

Symptom: An engine, or all logins and risk-desk actions, stopped for 10 to over 22 s. The leader logged `handing over` up to
15 times.

Cause: A handover needs the whole log, an ack and the offer to pass the bad link within a second. The few heartbeats that
passed kept the backups from an election.

Fix: For the flag of [leader-link-1](leader-link-1.md), an ack counts only if its predecessor arrived too. The backups then elect
without the bad link. A stalled backup skips no ack number, so stalls are unaffected. Resigning after a failed handover was
rejected: it comes seconds later, and the pre-vote prefers the lossy replica for its longer log.

Test: `LongTimeoutFailoverTest.LeaderThatLosesMostDatagramsInBothDirectionsIsReplaced` failed without the fix in 7 of its 10
rounds. `ModerateLossOnEveryLinkCausesNoElection` is the control.

Cost: A loss of half the datagrams or more on every link can cause more elections. At 75 to 80%, a model tester counted
34 elections and 1,396 expired orders in 80 s, against 9 and 361 in 0.3.0 (handovers-2). Up to 70%, it was no worse. Loss is random, so the leader change can
take longer than an order's deadline.
