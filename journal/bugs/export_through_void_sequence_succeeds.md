# export_through_void_sequence_succeeds: A void sequence was accepted as an upper bound

Status: fixed

Found by: a model tester.

Symptom: After a restore, `trades export --through` exited with 0 and fewer rows, and `account positions --sequence`
labeled an earlier position with that sequence.

Cause: Only `after` and `account balance` checked for the end of a generation.

Fix: Both refuse such a sequence.

Test: `test_void_sequence_is_refused_as_a_bound`.

Cost: None.
