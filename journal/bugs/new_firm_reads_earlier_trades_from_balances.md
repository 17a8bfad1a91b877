# new_firm_reads_earlier_trades_from_balances: The new firm read the old firm's trades from earlier balances

Status: fixed

Found by: a model tester, in the first version of the [firm history](../firm-history.md).

Symptom: `account balance --sequence` gave `filled` at each earlier sequence, and `account history` the earlier deposits.

Cause: Only executions were attributed by the firm at the event.

Fix: A firm's operator gets `forbidden` for a balance or positions at another firm's sequence, and the history omits that firm's events.

Test: `test_new_firm_reads_no_earlier_amount`.

Cost: None.
