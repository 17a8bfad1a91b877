# stamps-3: an engine that lacked a login's change overruled one that had it

Status: fixed

Found by: a model tester.

Symptom: With the gateways and one engine cut off from the sequencer, the old password resumed after an unconfirmed
reset. The fix of [journals-4](journals-4.md) had caused it.

Cause: Any one engine's answer admitted the resume.

Fix: Any engine that has the change vetoes it.

Test: `LoginTest.OneEngineWithALoginChangeVetoesAResume` fails without the fix.

Cost: None.
