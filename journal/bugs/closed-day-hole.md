# closed-day-hole: a new generation dropped executions of a day that 0.1.0 had closed, without the flag

Status: fixed.

Found by: a model tester of the fix of ledgers-5, which caused it.

Symptom: if that day's journal had a hole or a trimmed start, a plain client got 2 of 6 executions and no
HistoryUnavailable.

Cause: the search for the open stopped at the newest missing event, and took that as the day's start.

Fix: it searches past holes. If the open itself is missing, the day starts with the first missing range after the last
event of an earlier day.

Test: `test_day_that_the_first_release_closed_has_only_its_own_executions[True]` in tests/cluster/test_stored_data.py.
Without the fix, it gets 2 of 4 executions.

Cost: none.
