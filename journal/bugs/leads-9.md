# leads-9: an ignored Replace used up lower numbers, and lost the Cancel of an order that reused its own

Status: fixed. leads-4 has the same cause.

Found by: a model tester who followed other testers' leads.

Symptom: After an ignored Replace 100, order 2 got no reply. An order that reused the Replace's number was accepted, but
its Cancel was lost.

Cause: A Replace used up its number when it was sent. If the engine ignored it, the highest number became its own less
one, and requests in between had been matched with the wrong order.

Fix: A Replace uses up its number when the engine answers. A request whose number is not above an unanswered Replace's
waits for that answer, and its reductions wait behind it. The first version took the late answer to the old
replacement's Cancel for the answer to the new one, which the property test found in 1 of 3,000 seeds.

Test: `RequestOrderTest.IgnoredReplaceLeavesItsIdAndTheLowerOnesFree` (without the fix both orders got no reply) and
`AnswerToTheCancelOfAnIgnoredReplaceDoesNotAnswerTheReuseOfItsId`.

Cost: The resend of an unanswered Replace delays the account's later orders until that answer.
