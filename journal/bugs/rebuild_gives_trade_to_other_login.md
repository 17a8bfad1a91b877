# rebuild_gives_trade_to_other_login: A rebuild gave a Trade to the login that had entered the order, not the one that replaced it

Status: fixed

Found by: a model tester.

Symptom: The second login got only News. The first got the Trade with the other's ClOrdID, and then New and Canceled for
the filled order.

Cause: The owner came from the chain's OrderID, and the row's key from the replacement.

Fix: The rebuild gives an order to the login of its newest Enter or Replace, with the OrderID that its session had, and
closes the previous owner's row. Another login's reduction no longer changes the owner's ClOrdID, and an OUCH replace
also closes the row.

Test: `test_rebuild_follows_an_order_that_another_client_changes`.

Cost: The rebuild keeps about 40 bytes for each FIX order of a day in memory. An OrderID that a session had allocated
for another client's order is not in the record, and is allocated again.
