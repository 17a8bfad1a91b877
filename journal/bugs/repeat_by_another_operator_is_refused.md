# repeat_by_another_operator_is_refused: The repeat of a pending action got `request_id_conflict`

Status: fixed

Found by: a model tester.

Symptom: While a kill awaited an engine, another operator's repeat exited with 1. So did the repeat of an applied trade
break on the next day (`applied_break_refused_as_conflict`).

Cause: The admin node compared pending requests by a hash of their raw bytes, which include the operator and a break's
terms.

Fix: It uses the sequencer's hash, `compute_batch_hash`, as the audit record does. It reports a conflict only with a
committed request, and otherwise waits for the sequencer.

Test: `test_another_operator_can_repeat_a_kill_that_awaits_an_engine` and
`test_repeat_of_a_pending_break_on_the_next_day_is_no_conflict`.

Cost: None.
