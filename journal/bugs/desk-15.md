# desk-15: after a new generation, `account history` was silently incomplete and earlier balances were refused (also stream-12)

Status: fixed.

Found by: model testers of the risk desk and the stream.

Symptom: the history had no earlier event and said `"trimmed": false`, and `account balance --sequence` gave
`invalid_argument` for the last close.

Cause: an account's chain starts again in each generation, and both queries stopped there.

Fix: the journal's index can now search backwards from any sequence. A balance is rolled back from the genesis through
the kept generations, and the history continues through them.

Test: `test_balance_and_history_reach_earlier_generations` in tests/cluster/test_journal_retention.py, which gets
`invalid_argument` without the fix, and `TradeJournalTest.BackwardLookupsStartAtAnySequence`.

Cost: one new query between nodes.
