# proofs-1: a log of 85189ac with a numbered day start replays differently

Status: not a bug. 85189ac was never released.

Found by: a model tester of the fix of [upgrades-3](upgrades-3.md).

Symptom: All three sequencer replicas were `failed` on that build's data.

Cause: That fix changed a rule which is itself new in 0.3.0. Releases log no request hour, so the rule does not apply to
their entries.

Fix: None.

Test: The tester's script passed on the data of 0.2.0.

Cost: None.
