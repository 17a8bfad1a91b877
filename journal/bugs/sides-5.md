# sides-5: an executed order was resolved as Not live after a gateway skipped a whole day

Status: fixed

Found by: a model tester of the libraries' fixes.

Symptom: A gateway missed two day starts and over 720,000 events, and rejoined the stream. After the next failover, both
libraries resolved an order as Not live although it had executed.

Cause: A rejoin has only the newest open, so the session got one System Event `S`, and the libraries count the days by
those.

Fix: The gateway closes a session whose day number would rise by more than 1. A new session's end marker has the day.

Test: `LoginTest.RejoinClosesASessionOnlyIfItSkippedAWholeDay` fails without the fix.

Cost: Those clients log in again.
