# clock_query_stops_trading_during_import: during a large import, any operator's `action time` stops all trading

Status: fixed, except for a kill of another firm's account or of another firm

Found by: a model tester.

Symptom: While 190,000 accounts were imported, a viewer's query, or a halt that was then refused, gave other firms' orders `stream_gap` for 0.6 to
1.8 s. The fix of [import_blocks_kill](import_blocks_kill.md) caused it.

Cause: A reading of the action clock precedes each setting, so it counts as a waiting control, whoever asks.

Fix: A reading is no longer urgent. The leader answers it once it is committed, so it does not wait for the import. The control that follows
is urgent itself, if its caller may issue it and it can forbid or cancel orders. A review by a model found that a firm's operator could still name another
firm's account, login or firm. The admin node now checks that subject without a read barrier, and announces only the caller's own.

Test: `test_only_a_permitted_control_is_announced`, `LongCommandTest.BlocksTheGroupOnlyWhileAControlWaitsBehindIt` and
`PendingClockReadingsTest`. The first replaces a test that counted rejects, which an overloaded host also gave without any query.
`test_firms_control_is_announced_only_for_a_subject_of_that_firm` covers the subject, and `test_kill_of_another_firms_account_is_not_announced` is an
expected failure. They count log entries: no test trades beside an import, or checks that the admin node sets `OrderedAdminRequest::is_urgent`.

Cost: If a read barrier takes over 100 ms, `action time` accepts a token by the admin node's last copy of the operators. A token that was revoked
since can then read the clock, but the sequencer refuses its action. A firm's control waits for one ledger, at most 100 ms, and is not announced if that
ledger predates the account's move to the firm. A kill waits for no read, so it stops trading during an import even if the sequencer then refuses it.
So does a control of the venue, or of a firm for its own subject, that the sequencer refuses.
