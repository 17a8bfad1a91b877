# connectors-3: a confirmed FIX mass cancel missed the orders that a recovery had yet to import

Status: fixed.

Found by: a model tester.

Symptom: With another engine down, the report said 0 orders, and three orders entered through OUCH stayed open.

Cause: The OUCH Mass Cancel was skipped unless the account was ready, and the stored one covered only stored orders.

Fix: The client library gets the mass cancel in any state, and cancels each order as it is restated. Orders that this
recovery imports are marked too.

Test: `test_slow_recovery_gives_no_stale_answer_and_loses_no_mass_cancel`. It fails on 22a83c2.

Cost: TotalAffectedOrders does not count those orders. If the adapter dies before their engine has restated them, the
next logon restates them as open.
