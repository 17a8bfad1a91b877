# references-3: the FIX adapter applies an expired imported order's cancel to the next day's order

Status: fixed. 0.3.0 and 0.3.1 have it. It is [sides-6](sides-6.md) in the adapter.

Found by: a model tester.

Symptom: The cancel of the imported order `OUCH-1` was lost with the gateway connection. On the next day an OUCH login entered
an order with the same id, symbol, side, price and ClOrdID. The adapter's next recovery canceled it.

Cause: `repeat_cancels` precedes the end marker, which has the trading day, and the adapter stored no order reference.
`cancel_stored_order` had the same lookup. An order that the adapter entered has a unique ClOrdID, and is not affected.

Fix: An imported order stores its reference, and only that matches it. A replace gets a new reference, which is unknown
until its answer, so the adapter sends it with its own unique ClOrdID. An order that 0.3.1 or earlier imported is matched
by its terms, as before, until it expires.

Failed attempt: Holding an imported order's cancel until the reconciliation spares the later order, but the cancel then
waits while any engine is down, so its own order can execute.

Test: `test_stored_cancel_of_an_imported_order_spares_the_next_days_order` and `OnlyItsReferenceIdentifiesAnImportedOrder`
fail without the fix. `test_stored_cancel_of_an_imported_order_is_sent_while_another_engine_is_down` fails with the
failed attempt. `test_imported_order_is_recognized_after_its_replace` covers the new reference.

Cost: An OUCH client sees another ClOrdID on its order after a FIX replace.
