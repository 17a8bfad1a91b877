# clock_query_stops_trading_during_import: during a large import, any operator's `action time` stops all trading

Status: open

Found by: a model tester.

Symptom: While 190,000 accounts were imported, a viewer's query, or a halt that was then refused, gave other firms' orders `stream_gap` for 0.6 to
1.8 s. The fix of [import_blocks_kill](import_blocks_kill.md) caused it.

Cause: A reading of the action clock precedes each setting, so it counts as a waiting control, whoever asks.

Fix: None yet. That fix stays, because without it a killed account trades through the import. Applying an import in steps would remove both.

Test: `test_viewers_query_during_an_import_refuses_no_order`, an expected failure.

Cost: None.
