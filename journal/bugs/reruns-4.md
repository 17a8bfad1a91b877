# reruns-4: the runbook's "Adding engines" left the market closed

Status: fixed

Found by: a model tester.

Symptom: Its plain `day start` was refused within 12 hours of an earlier one that a trade had followed.

Cause: The fix of K15 did not update that step.

Fix: The step passes `--day-number`. No other procedure, script or example has a plain `day start`.

Test: None; only the manual changed.

Cost: None.
