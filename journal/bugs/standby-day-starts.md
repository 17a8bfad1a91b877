# standby-day-starts: a promoted cluster refused the export of an earlier day

Status: fixed

Found by: a model tester, who ran the standby's tests under ThreadSanitizer.

Symptom: After a promotion, `trades export --day-number 1` failed with "the trade journal does not have the start of day 2". No trade was
lost, and the error ended once the scrub had read that day. The scrub reads a busy day in six hours; in the test it usually came first.

Cause: A replica lists the days' starts in `trades.days`, and a new generation takes that file over. A standby did not write it.

Fix: `JournalCopy` stores each start before its event.

Test: `test_copy_survives_restarts_failovers_trimmed_logs_and_day_rolls` in tests/cluster/test_standby.py compares the file with a replica's.

Cost: One comparison for each event at the standby, and one synced file a day.
