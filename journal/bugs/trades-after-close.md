# trades-after-close: trades followed the sequence of `day end` or of a kill

Status: fixed

Found by: a model tester.

Symptom: An export through the printed or audited sequence lacked the last trades of the day.

Cause: It was the sequence of the request's event, which the engines apply later.

Fix: The outcome gets the sequence of the closed market, or of the kill's confirmation.

Test: `test_no_trade_follows_the_sequence_of_a_close_or_a_kill` in tests/cluster/test_action_order.py.
