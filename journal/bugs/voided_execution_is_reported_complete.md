# voided_execution_is_reported_complete: A client kept the executions that a restore had voided, without a notice

Status: fixed

Found by: a model tester.

Symptom: After a restore, a client library reported Complete with shares that the venue no longer had. A FIX session got
Canceled with the old CumQty and no News (`fix_session_misses_news_after_restore`).

Cause: A gateway checked only whether a cursor lacked executions, not whether it counted more than had survived.

Fix: The end marker has HistoryUnavailable if the cursor exceeds the genesis's total for the account at any engine, or
counts an execution of an abandoned generation. The libraries and the adapter already act on that. A generation that a
release without such totals has ended cannot be checked.

Test: `test_end_marker_reports_only_a_cursor_that_counts_voided_executions` and
`test_fix_session_gets_news_of_a_voided_trade`.

Cost: Such an account's closed orders are resolved as Unknown, or Done for Day. No event names the voided executions.
