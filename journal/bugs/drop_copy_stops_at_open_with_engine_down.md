# drop_copy_stops_at_open_with_engine_down: An engine that was down at the open stopped the drop copy of every other engine

Status: fixed

Found by: a model tester.

Symptom: With one engine without a quorum during `day start`, the other engines' trades of the new day reached the drop
copy only when it returned. None was lost.

Cause: A followed day ended once every engine had begun the next, and a session read one day at a time.

Fix: The export then offers a cursor of the next day in which the unavailable engines first finish the earlier one. The session keeps that day's orders until they have.

Test: `test_engine_that_is_down_at_the_open_delays_no_other`, also across a restart and a reset.

Cost: The returning engine's earlier day follows other engines' reports of the new one. It needs rule version 4, and an engine can lag by one day only: a day cannot end without it.
