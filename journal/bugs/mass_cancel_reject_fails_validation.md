# mass_cancel_reject_fails_validation: QuickFIX refused the report of a rejected mass cancel

Status: fixed

Found by: a model tester.

Symptom: With the FIX44.xml of QuickFIX 1.15.1, the client answered the report with a Reject, and its application never
learned that its orders were live.

Cause: That dictionary gives MassCancelRejectReason the type char, although it lists 99. The tests' dictionary is a
later one.

Fix: The report omits the optional field instead of sending 99. Text has the cause.

Test: `test_mass_cancel_selects_by_symbol_and_side`.

Cost: A client that looks for 99 must use MassCancelResponse 0.
