# stream-9: after a new generation with retention, every cursor recovery gave HistoryUnavailable

Status: partly fixed. It remains for an account with trimmed events in its cursor's generation.

Found by: a model tester of the stream.

Symptom: a client that had missed an execution of the current day got none, and the flag, although `trades export`
returned it.

Cause: a cursor of an earlier generation is a count from that generation's start. The replay read from there, and ended
at the first trimmed sequence.

Fix: the replay skips the trimmed range, and the account's chain shows whether it had any of the account's events. If
not, the recovery is exact. Otherwise the client gets the executions of later generations, and of engines at which its
count is 0, with the flag. The rest cannot be fixed with the stored data: the count has to be aligned with the number of
trimmed executions, only the engines knew the total, and a restore has no engine state. Sending every retained execution
would make the client count some twice. A full fix needs execution counts in the sequencer's state and the genesis.

Test: `TrimmedExecutionTest.CursorOfAnEarlierGenerationNeedsOnlyTheAccountsOwnEvents` and
`CursorInATrimmedGenerationRepeatsNoReport`, which end with no report without the fix.
`test_cursor_of_a_trimmed_generation_gets_the_retained_executions[True]` shows the open case, and is expected to fail.

Cost: an account reply is 16 bytes longer.
