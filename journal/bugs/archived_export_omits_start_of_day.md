# The export of the day in which an earlier generation began is silently partial

Status: fixed

Found by: a model tester.

Symptom: It had only the day's later half, and no row at all for an earlier day.

Cause: Only the current generation's first day was checked.

Fix: The manifest has the first day. See [the archive's manifest](../archive-manifest.md).

Test: `test_day_in_which_an_earlier_generation_began_is_refused`.

Cost: None.
