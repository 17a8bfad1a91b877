# drop_copy_reset_reopens_filled_order: A drop copy reset sent a Trade before its order's New

Status: fixed

Found by: a model tester.

Symptom: A client without state got Trade, New, Trade. It ignored the repeat, and so showed a filled order as open.

Cause: The unacknowledged reports preceded the repeat of their day.

Fix: Those of the repeated day wait until the repeat has caught up. Dropping them would lose reports if the record has a
gap.

Test: `test_reset_repeats_the_day_before_its_unacknowledged_reports`.

Cost: None.
