# K3: some resends got no outcome

Status: fixed, except that an account that moves first has its outcomes in its new session.

Found by: the developers' own records; a model tester reproduced it.

Symptom: A plain client resent a partly executed order after 65,537 later orders had executed, or without history, and
got no reply.

Cause: A session keeps the executed quantities of only the 65,536 highest ids, and ignored other resends.

Fix: A resend that precedes the replay counts its own executions. Any other closed order whose executions are unknown
gets the new reject `outcome_unknown`. Keeping every quantity was rejected: it takes about 8 MB for each account with
700,000 executed orders.

Test: `PlainRecoveryTest.EveryResendGetsAnOutcomeHoweverManyLaterOrdersHaveExecuted`; without the fix there is no
report.

Cost: One new reject code.
