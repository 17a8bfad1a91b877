# history-omits-settings: `account history` omitted next-day balances and position limits

Status: fixed.

Found by: a model tester.

Symptom: After `account set-balance --next-day` or `account set-position-limit`, the account's history had no row for it.

Cause: Both are reference events, which are in neither the account's chain nor the journal's account index.

Fix: The sequencer precedes each with a `setting_linked` event in the account's chain, which has a copy of its body. Indexing reference
events by account would have changed the journal's files, and making them account events would have hidden them from a gateway that
acquires the account later.

Test: `test_history_lists_next_day_balances_and_position_limits` in tests/cluster/test_net_limits.py.
