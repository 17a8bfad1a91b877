# desk-14: `account balance --sequence` refused a day that was retained whole (also stream-4)

Status: fixed.

Found by: model testers of the risk desk and the stream.

Symptom: with a retention limit, the query gave `not_retained` for an account that had an event, but no fill, on the day
before.

Cause: the sum of a day's fills ran backwards until a reset of `filled`. A day starts without one if `filled` is 0, so
the sum reached trimmed events.

Fix: each replica lists the market opens that it applies or scrubs in `trades.days`, and a refusal names the first one
after the missing event. If that is not after the target, the sum is complete. Always publishing the reset would have
changed the replay of stored logs. Days from before the upgrade are listed once the scrub has read them.

Test: `test_past_balance_needs_no_event_before_its_day` in tests/cluster/test_journal_retention.py, which gets
`not_retained` without the fix, and `TradeJournalTest.ScrubRecordsTheDayStartsOfCopiedFiles`.

Cost: the new optional file `trades.days`.
