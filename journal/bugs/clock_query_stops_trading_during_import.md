# clock_query_stops_trading_during_import: during a large import, any operator's `action time` stops all trading

Status: fixed

Found by: a model tester.

Symptom: While 190,000 accounts were imported, a viewer's query, or a halt that was then refused, gave other firms' orders `stream_gap` for 0.6 to
1.8 s. The fix of [import_blocks_kill](import_blocks_kill.md) caused it.

Cause: A reading of the action clock precedes each setting, so it counts as a waiting control, whoever asks.

Fix: A reading is no longer urgent. The leader answers it once it is committed, so it does not wait for the import. The control that follows
is urgent itself, if its caller may issue it and it can forbid or cancel orders.

Test: `test_only_a_permitted_control_is_announced`, `LongCommandTest.BlocksTheGroupOnlyWhileAControlWaitsBehindIt` and
`PendingClockReadingsTest`. The first replaces a test that counted rejects, which an overloaded host also gave without any query.

Cost: If a read barrier takes over 100 ms, `action time` accepts a token by the admin node's last copy of the operators. A token that was revoked
since can then read the clock, but the sequencer refuses its action. A permitted control that the sequencer refuses still stops trading while it waits.
