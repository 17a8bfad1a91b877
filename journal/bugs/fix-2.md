# fix-2: another client's execution was reported as a trade of a FIX order

Status: partly fixed; leads-11 and leads-21 have the same cause. An execution is still taken for the stored order if its
UserRefNum, symbol, side, price, quantity and generation all fit, its own order is closed, and either the stored order
was never answered or the gateway restarted after the day of the execution. Trade reports carry neither a ClOrdID nor a
day.

Found by: a model tester.

Symptom: A buy of 10 at 95 was reported filled by a sell of 500 of another symbol. A missed execution of a 0.1.0 order
had the date of the logon.

Cause: A restated execution had only its UserRefNum and a time of day. Other days, generations and clients reuse the
number.

Fix: Executions that are restated from a cursor carry Symbol, Side, ExecutionTime and, if the gateway saw its bounds,
TradingDay. Each stored order has its day and generation, and a unique OUCH ClOrdID, which identifies it exactly while
it is open.

Test: `test_execution_of_another_earlier_day_is_unknown`, `test_execution_of_a_later_generation_is_unknown`,
`test_lost_order_is_not_taken_for_an_ouch_order_with_its_number` and
`test_stored_order_does_not_get_an_execution_of_the_next_day`. They fail on 22a83c2. Unit tests:
`ExecutionThatContradictsTheOrderIsUnknown`, `MissedExecutionOfAnOrderWithoutARequestTimeKeepsItsDate`.

Cost: Such an execution is 23 to 29 bytes longer. The FIX database has version 3, which 22a83c2 cannot open.
