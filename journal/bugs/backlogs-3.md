# backlogs-3: a FIX order got `unavailable` while repeated reports were read slowly

Status: fixed. The fix of [resends-2](resends-2.md) had caused it.

Found by: a model tester of the FIX adapter's fixes.

Symptom: If a client needed over 5 s to read the reports that a reset repeats, an order with a cancel behind it was
rejected on a healthy cluster. Without a cancel, the order entered only after the last of them.

Cause: The recovery's reports must follow the repeated ones, so the recovery waited, and requests wait for the recovery.

Fix: If a request waits, the recovery runs at once, and new reports join the stored queue of the repeated ones. Extending
the deadline instead would have delayed cancels for as long as the client reads.

Test: `OrderSurvivesASlowReadOfRepeatedReports` and `test_requests_take_effect_before_repeated_reports_are_read`
fail without the fix.

Cost: One more row for each report until the repetition ends. If the connection ends first, the next logon gets them.
