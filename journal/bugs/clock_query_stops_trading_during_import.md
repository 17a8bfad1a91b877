# clock_query_stops_trading_during_import: during a large import, any operator's `action time` stops all trading

Status: fixed

Found by: a model tester.

Symptom: While 190,000 accounts were imported, a viewer's query, or a halt that was then refused, gave other firms' orders `stream_gap` for 0.6 to
1.8 s. The fix of [import_blocks_kill](import_blocks_kill.md) caused it.

Cause: A reading of the action clock precedes each setting, so it counts as a waiting control, whoever asks.

Fix: A reading is no longer urgent. The leader answers it once it is committed, so it does not wait for the import. The control that follows
is urgent itself, if its caller may issue it and it can forbid or cancel orders. A review by a model found that a firm's operator could still name another
firm's account, login or firm. A second fix checked that subject in the admin node, from a ledger that could be stale or late, and not for a kill, which
waits for no read. Now the sequencer's leader decides, by its own state and with the check that it applies to the action: a request is urgent only if its
operator is not revoked and, for a firm, owns the subject. An announcement is a request of the same form that changes nothing, so one rule covers both.

Test: `OperatorTest.OnlyAControlThatItsOperatorMayIssueIsUrgent`, `test_only_a_permitted_control_is_urgent`, and
`test_queries_and_refused_controls_during_an_import_refuse_no_order`, which trades beside two imports of 190,000 rows. It permits no refusal and no urgent
message. Its `silence_timeout` is 30 s, since an overloaded host exceeds the default. The leader's stop of trading does not depend on that setting.
With a firm's refused kills beside three such imports, 14 of 57 orders were rejected before the fix, and 0 of 77 after it.

Cost: If a read barrier takes over 100 ms, `action time` accepts a token by the admin node's last copy of the operators. A token that was revoked
since can then read the clock, but the sequencer refuses its action.
A control that its operator may issue stops trading while it waits, also if the sequencer then refuses it for another reason.
