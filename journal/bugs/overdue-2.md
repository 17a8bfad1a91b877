# overdue-2: a FIX client that read nothing filled the adapter's disk

Status: fixed. The fixes of [backlogs-3](backlogs-3.md) and [heartbeats-3](heartbeats-3.md) had caused it.

Found by: a model tester.

Symptom: A client with over 4 MiB of missed Trades read nothing and kept sending status requests. The state directory grew by 25 MiB/s.

Cause: The answers joined the stored queue behind the Trades, and only the output buffer's size paused requests.

Fix: Requests also pause once 8 MiB of answers have joined that queue, until it is empty.

Test: `RequestsPauseWhileTheirAnswersQueueBehindMissedTrades` fails without the fix.

Cost: A cancel behind 8 MiB of unread answers waits for the reader, as it does behind a full output buffer.
