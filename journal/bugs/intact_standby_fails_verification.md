# `journal summary --verify` calls an intact standby corrupt

Status: fixed

Found by: a model tester.

Symptom: After the standby had caught up from a checkpoint, the command failed at a gap in the log.

Cause: The segments before a received checkpoint stayed.

Fix: The standby removes them once it has stored that checkpoint.

Test: `test_intact_copy_verifies_after_a_received_checkpoint`.

Cost: None.
