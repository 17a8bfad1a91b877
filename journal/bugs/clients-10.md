# clients-10: a resent Replace got a Canceled for shares that had executed

Status: fixed, with history-2, for every Replace that this version has logged.

Found by: a model tester.

Symptom: A chain of three orders for 100 shares executed in full. The plain client that resent the last Replace got its
executions and Canceled `Z` for 30.

Cause: The gateway added the executions of the Replace and of its direct original. Trade reports did not identify a
chain, so it could not know of earlier ones.

Fix: The trade report of an order that has inherited executions carries the chain's total, in what was padding. The
engine passes it in the trade's redundant reserve price, under a flag, so no message grows. A flag in the Replace
request starts the rule, so older logs replay to the same output. Withholding the Canceled whenever a lower id had
executed was rejected: most partly filled Replaces would get no outcome.

Test: `PlainClientTest.ResentReplaceCountsTheExecutionsOfItsWholeChain`, which got Canceled 2 for a filled chain, and 3
instead of 1.

Cost: Four fields take padding: in the Replace request, the engine's order, the trade and the trade report.
