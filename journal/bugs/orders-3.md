# orders-3: the reinstatement closed a session that had logged in while its account was killed

Status: fixed. No release had it.

Found by: a model tester of order entry, who reviewed the fixes.

Symptom: A plain session that was older than 100 ms was closed with "the account changed while this login was delayed".

Cause: The check for an overtaken login had begun to measure from the login, and applied to every first grant, which for
such a session follows the reinstatement.

Fix: It applies only to the unconditional request of a login. The sequencer itself refuses a conditional one that a
later login has superseded.

Test: `KilledLoginTest.PlainSessionContinuesAfterALateReinstatement`; without the fix the session was closed.

Cost: None.
