# stream-9: after a new generation with retention, every cursor recovery gave HistoryUnavailable

Status: closed, only with data of an earlier release; see CHANGELOG.md.

Result: partly fixed. It remains only for a generation that an earlier release began.

Found by: a model tester of the stream.

Symptom: a client that had missed an execution of the current day got none, and the flag, although `trades export`
returned it.

Cause: a cursor of an earlier generation is a count from that generation's start. The replay read from there, and ended
at the first trimmed sequence. Only the engines knew the totals that align the count with the newest executions, and a
restore has no engine state.

Fix: the sequencer counts each account's executions at each engine, and a new generation stores the totals in its
genesis. The replay walks back from the generation's end by the total less the cursor, so it needs no event that the
client has seen. The genesis says whether its generation counts, so released checkpoints and logs keep their bytes. A
first fix only skipped trimmed ranges without an event of the account, which any login defeats; it still serves
generations without totals. Summing each file before it is trimmed was rejected: it needs space on a full disk, and a
replica with a new disk has no sums.

What remains: a generation that 0.1.0 or 22a83c2 began has no totals. Its replicas load checkpoints of different
sequences, so they cannot start equal counts, and a backup has nothing that gives the number of trimmed executions. A
client with a trimmed event there gets HistoryUnavailable, the executions of later generations, and those at engines
where its count is 0.

Test: `test_cursor_of_a_trimmed_generation_gets_the_retained_executions[True]` in
tests/cluster/test_journal_retention.py, which gets no execution without the totals,
`TrimmedExecutionTest.TotalsAlignACursorWhoseSeenReportsAreTrimmed` and
`LedgerStoreTest.ExecutionCountsSurviveACheckpoint`.
`TrimmedExecutionTest.KnownBugCursorOfATrimmedGenerationWithoutTotalsIsAligned` shows the open case.

Cost: the sequencer increments one more counter for each report; its speed was not measured. Its checkpoint grows by up
to 8 bytes for each account and engine. New genesis files have format 5, and 24 bytes for each account and engine with
executions in an earlier generation. An account reply is 16 bytes longer.
