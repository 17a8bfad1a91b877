# clients-9: a client that did not read made a gateway allocate gigabytes

Status: fixed.

Found by: a model tester of the client libraries.

Symptom: 1,000 Restated queries a second with an old cursor grew a gateway by about 670 MiB in 35 s.

Cause: A replay waited for the client only between its pages. A replay of one page never waited, and restated reports
are exempt from the backlog limits.

Fix: `AccountQueries` also waits for output capacity before it starts a replay.

Test: `AccountQueryTest.ShortReplaysWaitForTheClientToRead`; without the fix all 40,000 executions were queued.

Cost: None for a client that reads.
