# drop_copy_stops_at_open_with_engine_down: An engine that is down at the open stops the drop copy of every other engine

Status: open

Found by: a model tester.

Symptom: With one engine without a quorum during `day start`, the other engines' trades of the new day reach the drop
copy only when it returns. None is lost, and the session logs the delay.

Cause: A followed day ends once every engine has begun the next, and a session reads one day at a time.

Fix: None. The export's cursor needs a day for each engine, and the translator orders by day. Following two days with
two cursors could send the returning engine's new day before the rest of its old one.

Test: `test_engine_that_is_down_at_the_open_delays_no_other` is an expected failure.

Cost: None.
