# first-position-limit-reads-day: an account's first position limit stops it while its day is read

Status: open. It is a delay, and no answer is wrong.

Found by: a model tester, as a part of [position-limit-login-grows-with-day](position-limit-login-grows-with-day.md).

Symptom: If an account gets its first position limit after it has traded that day, its orders under the limit wait, and get `unavailable` after `login_timeout`. A busy account takes about 1 s for 4 million executions, and
1,667 accounts at once took up to 17 s after 32 s at 1.5 million orders a second. A login does the same while no account service has the positions: before rule version 4 is active, and after all of a shard's services have restarted at once, until one has read them again.

Cause: No node sums the positions of an account without a limit.

Fix: None. Summing them for every account would make an account service ten times as slow in markets that have no limit; see [position snapshots](../position-snapshots.md).

Test: `PositionLoginTest.KnownBugFirstLimitReadsNoEventOfTheDay`.

Cost: None.
