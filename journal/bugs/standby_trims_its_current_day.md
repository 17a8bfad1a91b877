# A standby that catches up deletes the trades of its own current day

Status: fixed

Found by: a model tester.

Symptom: A standby that was down across a day roll deleted day 1 at its first reply. Promoted then, it continued day 1 without its trades, and the
loss statement was silent.

Cause: It trimmed through the source's trimmed sequence, which respects only the source's day. The statement skipped every trimmed event.

Fix: The standby trims only through the start of its own state's day. The statement counts a trimmed event of the current day as lost.

Test: `test_standby_that_is_behind_keeps_the_day_that_its_source_has_trimmed`. The simulator checks the same after each power loss, but a short search
found no seed that reaches the fault, so it has no mutant.

Cost: None.
