# quorums-7: the Cancel of an order that reused an ignored Replace's number was lost

Status: fixed. It is a variant of leads-4.

Found by: a model tester.

Symptom: after an ignored Replace 3, a Cancel 3, an Enter 3 and a Cancel 3 in one write, order 3 stayed live and executed.

Cause: a reduction passed the held requests if its order had no uncanceled quantity. That order was the unanswered
replacement, whose number the held Enter then reused.

Fix: a reduction of an unanswered replacement waits while a held request has that number.

Test: `RequestOrderTest.CancelReachesTheReuseOfACanceledAndIgnoredReplacementId`.

Cost: none; the reduction would have had no effect on the replacement.
