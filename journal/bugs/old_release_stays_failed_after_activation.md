# old_release_stays_failed_after_activation: the runbook did not name 0.4.0's error for a newer checkpoint

Status: fixed in the runbook. 0.4.0 is released, so its behavior stays.

Found by: a model tester.

Symptom: After the activation and a checkpoint, a replica of 0.4.0 did not exit as the runbook said. It stayed `failed` with `has format version 65539,
expected 3`. Nothing was lost, and the new release opened the data.

Cause: 0.4.0 checks a checkpoint's format version before its rule version, and does not know compressed checkpoints.

Fix: The runbook names both outcomes. The remedy is the same: start the new release.

Test: None, because only the runbook changed.

Cost: None.
