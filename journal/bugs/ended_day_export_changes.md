# Two order exports of one closed day differ

Status: fixed.

Found by: a model tester.

Symptom: A break after `day end` added two rows, and the earlier export had exited with 0.

Cause: A trade can be broken until the next `day start`, and the break's events belong to the closed day. So do the engines' rejects of late requests.

Fix: The export of an ended day gets `wrong_market_phase` until the next day starts. `--follow` waits for that, and `--allow-gaps` exports the rows so far, with a warning.

A warning alone was the first fix, and left the exit code 0. Refusing the break would not stop the rejects. Moving these events to the next day would leave them without a day before a new
generation, and put a break in another day than the trade export has it.

An export after `day end` cannot both succeed and be final while a later break is permitted and belongs to that day. So it could only succeed if the events after the close moved to the next day's export. That was considered again and not built:
`--follow` and the drop copy need those events at once, an archive's last day has no next one, and the stored days of 0.4.0 would keep the old rule.

Test: `test_export_of_an_ended_day_is_refused_until_nothing_can_change_it`.

Cost: A job that exports after `day end` must run after the next `day start`, or pass one of those options.
