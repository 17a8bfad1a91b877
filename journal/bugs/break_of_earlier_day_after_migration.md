# After the upgrade from 0.1.0, `trades break` voids a match of an earlier day

Status: fixed

Found by: a model tester.

Symptom: The break applied, and `filled` could become negative.

Cause: The unknown start of the closed day was taken for 0.

Fix: A day without a known start has no breakable match, and no position at an earlier sequence.

Test: `test_day_without_a_known_start_has_no_break`.

Cost: That day's own matches cannot be broken either.
