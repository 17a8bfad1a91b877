# restores-2: a cursor of an abandoned generation missed valid executions without HistoryUnavailable

Status: fixed.

Found by: a model tester. The export's case showed in a search for the same mistake. A second model tester found it
through FIX, with a restore of an older backup, a logon and a restore of the newest. That client now gets News
`history_unavailable`, and finds the trade in the export.

Symptom: an order executed after a backup while its client was offline. The backup was restored, and the client logged
in. The operator then continued from the surviving directory, or from a newer backup. The export had the trade, but the
client got neither the execution nor the flag. An export that had ended at the start of the abandoned generation skipped
the same trades.

Cause: a cursor of generation N was taken to have seen all valid executions of the earlier generations. That holds only
if this history contains generation N.

Fix: a cursor of a generation without events in this history, or of one above the current one, gets HistoryUnavailable
unless the account has no execution before it. Those executions are not replayed, because the client may have seen any
of them; later generations' are. The libraries and the FIX adapter send the same cursors and already report the flag.
An export refuses the base sequence of such a generation, as it did the other sequences.

Test: tests/cluster/test_abandoned_generation.py,
`test_logon_after_an_abandoned_generation_gets_history_unavailable` in tests/cluster/test_fix_trading_day.py, and
`ExecutionLoaderTest.CursorOfAnAbandonedGenerationIsUnavailableAfterAnEarlierExecution`.

Cost: the flag also appears when nothing was missed, as when one backup is restored twice and the client logs in between.
Neither the cursor nor the backup records the state from which the abandoned generation started.
