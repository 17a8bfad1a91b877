# tools-11: `day show` gave `closed` with a sequence before the last trades of the day

Status: fixed

Found by: a model tester.

Symptom: A job that polled for the close, and exported through its sequence, missed trades.

Cause: The sequence was read first, and the phase came from a later snapshot.

Fix: The reply has the sequence of the snapshot.

Test: `test_closed_day_is_shown_with_a_sequence_that_includes_the_close`.

Cost: None known.
