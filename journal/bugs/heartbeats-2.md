# heartbeats-2: FIX Logons with a reset and many undelivered reports stopped the adapter for seconds

Status: fixed. The fix of [brokers-2](brokers-2.md) had caused it.

Found by: a model tester.

Symptom: Six logins with 34,000 unread Trades each logged on with ResetSeqNumFlag. The adapter served nobody for 5.5 s, so
another login's initiator timed out, and cancel on disconnect canceled its orders.

Cause: Each undelivered report took a query, three parses and an insert, and all Logons did so in one round.

Fix: One statement copies the stored text, and each report is parsed when it is repeated. Once a round has spent 10 ms on
Logons, the others wait for the next. The same script's worst latency is now 0.8 to 1.2 s, and 0.5 s without a reset, on an
overloaded host.

Test: `ResetParsesNoUnacknowledgedReport` fails without the fix. `ResetPutsUnacknowledgedReportsBeforeTheQueuedOnes` covers the
copy. Only the tester's script covers the limit per round.

Cost: The copy for one login is still one step, proportional to its undelivered reports. A row of `deferred_messages` without
a time holds a whole message; the schema version is therefore 5 ([overdue-3](overdue-3.md)).
