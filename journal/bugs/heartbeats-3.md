# heartbeats-3: a FIX order got `unavailable` while missed Trades or a resend were read slowly

Status: fixed

Found by: a model tester.

Symptom: A client needed over 5 s to read 70,000 missed Trades, or a resend with missed Trades behind it. An order with a
cancel behind it was rejected on a healthy cluster.

Cause: As in [backlogs-3](backlogs-3.md), the recovery waited for the reader. That fix covered only repeated reports.

Fix: A waiting request also unblocks a recovery that waits for a resend or for full output. The time for which only the
reader delays a recovery no longer counts toward the 5 s.

Test: `MissedTradesTest` fails without the fix.

Cost: As in backlogs-3: one more row for each report until the client has caught up.
