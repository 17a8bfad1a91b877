# Two order exports of one closed day differ

Status: open. The export warns that it is not final, and its rows can still grow.

Found by: a model tester.

Symptom: A break after `day end` added two rows, and the earlier export had not said that it was not final.

Cause: A trade can be broken until the next `day start`, and the break's events belong to the closed day.

Fix: None yet. The last page of an export that has not reached the next day's start at every engine has a `Kestrel-Warning`, which the command prints.
Equal bytes would need one of three breaks of a released behavior: refusing the export after `day end`, refusing the trade break, or moving its
events to the next day.

Test: `test_exports_of_an_ended_day_are_identical` is an expected failure. The warning has `test_export_says_that_a_day_is_not_final_until_the_next_one_starts`.

Cost: None.
