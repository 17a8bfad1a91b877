# drop_copy_reset: A drop copy counted a late engine's trades of the previous day twice

Status: fixed. No release had it.

Found by: a model tester of the fix for drop_copy_stops_at_open_with_engine_down.

Symptom: After a reset while an engine that had missed the open finished the previous day, that day's remaining reports had AvgPx 0.

Cause: The reset repeated those events on stored orders that already reflected them. Likewise, if a disconnect had interrupted a page, the next day's cursor preceded events that had been sent.

Fix: The previous day's stored orders stay as they were at the open, and each run stores its changes under a name of its own. The session also keeps that day's last positions.

Test: `test_interruption_counts_no_trade_of_a_late_engine_twice`.

Cost: One more lookup for each order of that remainder, and a column in `drop_copy_runs`.
