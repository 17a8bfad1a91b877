# A standby that catches up deletes the trades of its own current day

Status: fixed

Found by: a model tester.

Symptom: A standby that was down across a day roll deleted day 1 at its first reply. Promoted then, it continued day 1 without its trades, and the
loss statement was silent.

Cause: It trimmed through the source's trimmed sequence, which respects only the source's day. The statement skipped every trimmed event.

Fix: The standby trims only through the start of its own state's day. The statement counts a trimmed event of the current day as lost.

Test: The simulator checks the standby's disk after each power loss, and catches the mutant `standby_trims_its_day`.

Cost: None.
