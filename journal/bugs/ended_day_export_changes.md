# Two order exports of one closed day differ

Status: open

Found by: a model tester.

Symptom: A break after `day end` added two rows, and the earlier export had not said that it was not final.

Cause: A trade can be broken until the next `day start`, and the break's events belong to the closed day.

Fix: None; the manual now says when an export is final. Moving the break to the next day would change released exports, and refusing it would remove a
documented action. The export could warn.

Test: `test_export_of_a_closed_day_is_final_or_says_that_it_is_not`, an expected failure.

Cost: None.
