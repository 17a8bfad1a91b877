# `standby status` passes while the audit record cannot be copied

Status: fixed

Found by: a model tester.

Symptom: Each withdrawal applied, and none could be confirmed.

Cause: The standby's lag covered only its log.

Fix: While no admin node's record can be copied, the lag counts from the last successful copy.

Test: `test_standby_that_cannot_copy_the_audit_record_is_not_current`.

Cost: None.
