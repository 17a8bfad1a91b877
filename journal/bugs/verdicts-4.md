# verdicts-4: an order behind a login that is refused one of its accounts gets no reply

Status: fixed

Found by: a model tester.

Symptom: A login of two accounts and an order for each wait at a paused gateway. A later login takes one account. Its
order gets no reply, and the session stays open.

Cause: That of [arrivals-5](arrivals-5.md).

Fix: That of arrivals-5. A move no longer discards the withheld rejects.

Test: `SupersededAccountTest.OrderBehindTheLoginIsRejectedUnlessItIsAResend` fails without the fix.

Cost: That of arrivals-5.
