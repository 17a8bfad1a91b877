# reruns-5: a chosen request id of the dated form counted as no chosen id

Status: fixed

Found by: a model tester.

Symptom: The second of two `day start` commands with different dated ids got `wrong_market_phase`, against the manual.

Cause: The sequencer cannot tell a dated id that the caller chose from a generated one.

Fix: The manual says that the id must be undated, and that a program with dated ids passes `--day-number`.

Test: None; only the manual changed.

Cost: None.
