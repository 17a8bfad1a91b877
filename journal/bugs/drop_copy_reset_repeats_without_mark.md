# drop_copy_reset_repeats_without_mark: A drop copy reset repeated the current day without PossResend

Status: fixed

Found by: a model tester.

Symptom: A client failed over to a process that it had last used on an earlier day, and got a Trade again without the
mark.

Cause: A reset set the resend time only if the stored day was the current one.

Fix: Every reset sets it.

Test: `test_reset_marks_the_current_day_although_the_stored_one_is_older`.

Cost: None.
