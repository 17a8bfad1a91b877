# departures-4: `IFEPOCH` was refused after its own session renewed the epoch

Status: fixed

Found by: a model tester.

Symptom: The only session disconnected, and its account was killed and reinstated. `IFEPOCH` then got Login Rejected at
the same gateway, and End of Session at another.

Cause: The resumable session renews its epoch. The sequencer recorded that as a new session ([quorums-6](quorums-6.md)),
and the gateway compared only the newest epoch.

Fix: Both accept every epoch since the newest session's first.

Test: `LoginOrderTest.ConditionalLoginIgnoresARenewalOfItsSession` fails without the fix.

Cost: 8 bytes per account at a gateway.
