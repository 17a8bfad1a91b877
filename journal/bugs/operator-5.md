# operator-5: after the upgrade from 0.1.0, a plain client's login never completed

Status: fixed.

Found by: a model tester of the operator's tools.

Symptom: an account whose last trade at some engine was on an earlier day got no restatement, no answer to its query and
no live executions.

Cause: an engine that is converted from 0.1.0 reports its count of all executions as the day's count. `ExecutionLoader`
waited forever for a last match that preceded the day's start.

Fix: on a day that 0.1.0 started, the counts are upper bounds. The walk continues past the day's start only to find each
last match, and selects no report there. If the day's start is unknown, the account's last reset of `filled` is the
boundary. Correcting the conversion would not have helped data that is already converted. If a last match is trimmed,
the client gets the day's executions and HistoryUnavailable.

Test: `ExecutionLoaderTest.DayOfTheFirstReleaseIgnoresCountsOfEarlierDays`. Without the fix, the replay never ends.

Cost: on the day of the upgrade, a login can read the account's earlier events.
