# references-3: the FIX adapter applies an expired imported order's cancel to the next day's order

Status: open. 0.3.0 has it too. It is [sides-6](sides-6.md) in the adapter.

Found by: a model tester.

Symptom: The cancel of the imported order `OUCH-1` was lost with the gateway connection. On the next day an OUCH login entered
an order with the same id, symbol, side, price and ClOrdID. The adapter's next recovery canceled it.

Cause: `repeat_cancels` precedes the end marker, which has the trading day, and the adapter stores no order reference.
`cancel_stored_order` has the same lookup. An order that the adapter entered has a unique ClOrdID, and is not affected.

Fix: None. Holding an imported order's cancel until the reconciliation was tried. It spares the later order, but the
cancel then waits while any engine is down, so its own order can execute. Storing the order reference changes the
database format, and was not tried.

Test: `test_stored_cancel_of_an_imported_order_spares_the_next_days_order`, an expected failure.
`test_stored_cancel_of_an_imported_order_is_sent_while_another_engine_is_down` fails with the attempted fix.

Cost: None.
