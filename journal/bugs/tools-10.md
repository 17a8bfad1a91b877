# tools-10: the runbook's "kill switches first" reinstated a killed account

Status: fixed.

Found by: a model tester.

Symptom: A lost reinstatement was repeated after the lost kill that had followed it.

Cause: The step changed the order of the actions.

Fix: It now has accounts killed by their last action, and the other actions repeated in their order without those
accounts' reinstatements.

Test: None; it is a change of the runbook only.

Cost: None.
