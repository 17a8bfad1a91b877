# After a transient read error at their start, both account services stayed `recovering`

Status: fixed.

Found by: a model tester.

Symptom: On a trimmed journal, only a restart recovered the ledgers, although the checkpoints were intact.

Cause: A service read its checkpoints once.

Fix: While no journal can fill its gap, a service whose load has failed repeats it every second.

Test: `AccountServiceTest.ReadsItsCheckpointAgainAfterAnErrorWithoutItsPeer`.

Cost: None without an error.
