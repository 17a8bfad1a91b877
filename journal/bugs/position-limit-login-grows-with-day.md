# position-limit-login-grows-with-day: a limited account's login reads its whole day

Status: fixed. A limit's first load is [first-position-limit-reads-day](first-position-limit-reads-day.md).

Found by: a model tester.

Symptom: After a failover, an account with a position limit gets `unavailable` for 4.7 s at 20 million executions. A gateway's 1,667 accounts took up to 17 s after 32 s of trading.

Cause: No node kept positions, so each session summed the day's events from the journal.

Fix: The account services keep the positions of limited accounts, once rule version 4 is active. See [position snapshots](../position-snapshots.md).

Test: `PositionLoginTest.ReadsNoEventOfTheDay`, and `PositionTest` in tests/unit/stream.

Cost: An account service takes about 90 to 180 ns more for each report of a limited account, and 64 to 128 bytes for each instrument that it trades. One that starts without a peer is `recovering` for up to 200 ms more.
