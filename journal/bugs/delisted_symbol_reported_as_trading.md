# delisted_symbol_reported_as_trading: After a failover, the libraries reported a delisted symbol as trading

Status: fixed

Found by: a model tester.

Symptom: Its status went from `C` to `T`, while its orders got `unknown_symbol`.

Cause: A new session's list omitted delisted symbols, and an omitted symbol counts as trading.

Fix: The list has them as closed.

Test: `test_new_session_lists_a_delisted_symbol_as_closed`.

Cost: One report for each delisted symbol in each list.
