# rejected_cancel_label: the ClOrdID of a rejected FIX cancel renamed the order in the drop copy

Status: fixed

Found by: a model tester.

Symptom: An OUCH client took the account while a FIX cancel was in flight, and later reduced the order. The drop copy had Replaced with the cancel's ClOrdID, which all later reports kept.

Cause: A cancel's label stayed with the order until its next change, because the translator ignored `cancel_rejected`.

Fix: That event discards the label of a cancel or reduction.

Test: `test_rejected_cancel_names_no_later_request`, for both.

Cost: None.
