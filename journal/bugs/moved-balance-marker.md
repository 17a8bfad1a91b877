# moved-balance-marker: a moved account's balance answer preceded its restated orders

Status: fixed.

Found by: a model tester, as a `request_order` violation of an independent audit.

Symptom: an account of a plain session moved while its executions were being restated. The answer to its BalanceQuery
came before three restated live orders and a Replaced. The audit took that Replace for overtaken
by a later Enter. The order references show that the engine had applied both in request order.

Cause: a plain session withholds the reports of partly executed orders until its replay ends. After a move, it released
them only once the account's queries had been answered.

Fix: an answer releases them first, and a moved account withholds only rejects. The first attempt gave the BalanceQuery
`stale_epoch`, as any other query gets, but the protocol promises an answer without Balance.

Test: `PlainClientTest.WithheldReportsPrecedeTheBalanceAnswerOfAMovedAccount`.

Cost: none.
