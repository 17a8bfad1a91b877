# history-omits-settings: `account history` omits next-day balances and position limits

Status: open. Nothing is lost: the audit record has each change, and `account show` the current values.

Found by: a model tester.

Symptom: After `account set-balance --next-day` or `account set-position-limit`, the account's history has no row for it.

Cause: Both are reference events, which are in neither the account's chain nor the journal's account index. A reference snapshot keeps only
each setting's newest event.

Fix: None. The index needs entries for them, or the events a link in the chain; both change a stored format.

Test: `test_history_lists_next_day_balances_and_position_limits` in tests/cluster/test_net_limits.py.
