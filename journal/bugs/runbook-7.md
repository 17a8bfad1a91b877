# runbook-7: nodes of two releases exchanged packets over rings, and an intact replica recorded a divergence

Status: fixed.

Found by: a model tester.

Symptom: The new executable restarted two crashed replicas of a running 22a83c2 cluster with `transport = "shm"`. The
third misread their packets and stayed `failed`, also after the upgrade.

Cause: Only UDP packets carry the protocol version.

Fix: A ring's file name has the protocol version, so two releases share no ring.

Test: `RingLinksTest.EachProtocolVersionHasItsOwnFiles`.

Cost: None.
