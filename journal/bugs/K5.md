# K5: a lost FIX state directory lost execution reports

Status: fixed, where the order record has the day. `kestrel-fix --rebuild` restores the orders, their ClOrdIDs and their trades from it.
A login that stays away until the day after the rebuild gets `history_unavailable` for the orders that were open.

Found by: the developers' own records.

Symptom: An order that executed between the loss and the next logon was never reported. Open orders lost their ClOrdIDs.

Cause: Without a stored cursor, the adapter requested no executions, and OUCH's 14 characters cannot hold a FIX ClOrdID.

Fix: Without a rebuild, an Account Query with CurrentDay restates the day's executions, and the adapter reports each as
`unknown_execution`. For a rebuild, gateways log each FIX ClOrdID before its request; see [the order record](../order-record.md).

Failed attempt: Requesting from cursor 0 reported the executions of earlier days again. Only the lost directory recorded which
executions the client had, and a client that resets its sequence numbers sends the same Logon whether it has all or none. So the
operator names the first day, and the repeats have PossResend.

Test: `test_rebuilt_adapter_has_its_orders_and_reports_each_missed_fill`, `test_rebuilt_order_is_in_doubt_if_its_day_ends_before_the_logon`,
and without a rebuild `test_executions_of_the_day_are_reported_once_after_the_state_is_lost`.

Cost: 80 bytes of log, before compression, for each FIX request. A login's first logon also gets one News for each execution of the
day through OUCH.
