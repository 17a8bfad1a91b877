# backfill-omits-day-starts: after a promotion, the export of an earlier day got `not_retained`

Status: fixed

Found by: a model tester, in 2 of 12 promotions under load.

Symptom: `trades export --day-number 1` exited with 1 and "the trade journal does not have the start of day 2", until the scrub had read that file. The
scrub starts after 60 s, and takes hours for a large journal. No trade was lost.

Cause: Two replicas of a promoted cluster start empty. If the copy of a whole file times out, `JournalBuilder` fetches its events instead, and only the
copy recorded the days' starts. Any replica that refilled an empty disk could do the same.

Fix: The builder records each day's start that it fetches.

Test: `TradeJournalTest.BackfillOfSingleEventsRecordsTheDayStarts`.

Cost: One comparison for each fetched event.
