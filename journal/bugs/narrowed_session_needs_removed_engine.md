# narrowed_session_needs_removed_engine: a session was closed when its gateway lost an engine that had left its set

Status: fixed. A remainder of [engine_partition_closes_unrelated_sessions](engine_partition_closes_unrelated_sessions.md).

Found by: a model tester.

Symptom: Sessions that had run through the narrowing of their engine set were closed when the gateway lost the removed engine, and cancel on disconnect canceled their orders.

Cause: The renewal at the narrowing fences the removed engine too, which then counted as needed until the next renewal.

Fix: It ceases to count once it has answered that fence for the current day. An engine that still answers for the previous day can have a break to report, so it stays.

Test: `test_session_that_ran_through_the_narrowing_does_not_need_the_removed_engine`.

Cost: None.
