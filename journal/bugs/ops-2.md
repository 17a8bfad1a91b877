# ops-2: `audit list` showed a kill after the reinstatement that had followed it

Status: fixed

Found by: a model tester.

Symptom: The kill had waited for an engine. By that list, the runbook's steps for a new generation kill the account.

Cause: A row was listed where its outcome was recorded, which can be 60 s after it applied. Introduced by the fix of
K17.

Fix: An applied action is listed at its sequence.

Test: `AuditStoreTest.LateOutcomeIsListedAtItsSequence`; it fails without the fix.

Cost: A control that waits for an engine is listed before later actions that were confirmed sooner.
