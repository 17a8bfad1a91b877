# public-5: a FIX ResendRequest with an impossible range got an invalid GapFill

Status: fixed.

Found by: a model tester.

Symptom: NewSeqNo was at or below MsgSeqNum.

Cause: QuickFIX does not check the range.

Fix: An impossible range gets a Reject, and an empty one no answer.

Test: `test_impossible_resend_ranges_get_no_gap_fill`. It fails on 22a83c2.

Cost: None known.
