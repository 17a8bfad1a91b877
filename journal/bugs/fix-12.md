# fix-12: a day roll turned queued FIX executions into `unknown_execution`

Status: fixed.

Found by: a model tester.

Symptom: A slow reader got 33,792 of 60,000 Trades, and then Expired.

Cause: Reports waited in a queue, but the day and the market state changed at once.

Fix: System events, day numbers and end markers pass through the same queue.

Test: `test_day_roll_during_missed_executions_loses_none`, which fails on 22a83c2, and
`StartOfDayDoesNotOvertakeQueuedExecutions`.

Cost: None known.
