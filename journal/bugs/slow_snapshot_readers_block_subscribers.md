# Four slow snapshot readers kept subscribers from becoming current

Status: fixed.

Found by: a model tester.

Symptom: A subscriber downloaded the same old snapshot about 300 times.

Cause: With four snapshots held, a login got the newest of them, however old it was.

Fix: A login is rejected if that one is over 100,000 messages behind, so the subscriber asks another replica.

Test: `SnapshotServerTest.RefusesALoginInsteadOfSendingAVeryOldSnapshot`.

Cost: A client that knows only that replica waits until a reader ends.
