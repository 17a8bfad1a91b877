# fix-15: a stored FIX cancel waited for every engine, or canceled an order of the next day

Status: fixed. leads-10 has the same cause. An order that the adapter did not enter, or that an earlier release stored,
is identified by its symbol, side, price and any OUCH ClOrdID, as in the client libraries.

Found by: a model tester.

Symptom: With another engine down, the order executed 8 s after the logon. After a day roll, the cancel hit another
client's order with the same UserRefNum.

Cause: Stored cancels were sent by UserRefNum alone, while missed executions were applied or after the end marker.

Fix: A cancel is sent as soon as its order is restated, and only if the client library's open order with that number is
the stored one.

Test: `test_stored_cancel_is_sent_while_another_engine_is_down` and
`test_stored_cancel_spares_the_next_days_order_with_its_number`. They fail on 22a83c2.

Cost: One database lookup for each restated order, if the login has a pending cancel.
