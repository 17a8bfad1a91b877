# fix_mass_cancel_of_unknown_symbol_succeeds: A mass cancel of a mistyped symbol was confirmed

Status: fixed

Found by: a model tester.

Symptom: A mass cancel for `sym000` got MassCancelResponse 1 with TotalAffectedOrders 0, and the orders of SYM000 stayed
open.

Cause: The adapter has no reference data. It confirmed from its stored orders, and dropped the gateway's reject.

Fix: The report of a mass cancel that names a Symbol and matches no order is stored. Once the orders are current, the
adapter repeats the request, which then cancels nothing, and answers as the gateway does. A later open order in that
symbol proves it too, so the repeat never cancels one. Holding all later requests instead would have delayed cancels.

Test: `test_mass_cancel_of_an_unknown_symbol_is_rejected` and
`test_mass_cancel_of_an_unknown_symbol_is_rejected_after_an_outage`.

Cost: Such a report takes a round trip to the gateway, can follow later answers, and waits for the end of an outage.
