# initiators-6: `log_out` reported success while the canceled order was open

Status: fixed.

Found by: a model tester.

Symptom: In Python, `log_out` returned normally after a stop, although a cancel was pending. In both libraries, an
application called `cancel_order(replace_order(...))` and `log_out` while its gateway crashed. The logout succeeded, and
the original order stayed open.

Cause: Python checked for pending cancels only in a running session. Both libraries recorded a cancel only on the
replace's entry, and erased it with that entry when the replace was lost or rejected.

Fix: Python raises `StoppedError`. A full cancel of an unanswered replace is also recorded on each earlier order of its
chain, and sent when the replace is rejected or that order is restated.

Test: `RecoveryTest.CancelOfALostReplaceAppliesToTheOriginalOrder`,
`RecoveryTest.OnlyAFullCancelOfARejectedReplaceChainAppliesToTheOriginalOrder`, their counterparts in `test_account.py`,
and `test_logout_after_a_stop_reports_a_cancel_without_effect`.

Cost: An application can get a Canceled for the original order of a replace that it canceled. Python's `with` block
raises `StoppedError` if the session stopped with a cancel pending.
