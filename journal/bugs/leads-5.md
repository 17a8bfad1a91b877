# leads-5: under overload a later order overtook a partial Cancel or a Modify

Status: fixed. risk-10 and history-11 have the same cause.

Found by: model testers of exposure, of client histories and of other testers' leads.

Symptom: While another account had a backlog at the engine, canceled shares executed, and a Replace was reported with a
side that the book never had.

Cause: Any account's second reduction of an order was postponed on an overloaded channel, and later Enters and Replaces
did not wait for it.

Fix: Reductions are postponed and merged only for a session whose orders that engine refuses anyway. While one is
unsent, the account's Enters and Replaces for that engine get `overloaded`, and a Mass Cancel is merged with it.

Test: `RequestOrderTest.OverloadKeepsReductionsAheadOfLaterOrders` and
`OrderIsRefusedWhileItsAccountHasMergedReductions`; without the fix 9 shares executed instead of 3 and 0.

Cost: Each session can add up to 128 more reductions to an overloaded channel.
