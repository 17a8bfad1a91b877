# Going from four account services to two and back stopped every account

Status: fixed.

Found by: a model tester.

Symptom: All four services stayed `recovering` on a trimmed journal.

Cause: A service preferred the checkpoint with its shard's name, from the first time with four services, to the newer
one of all accounts.

Fix: It loads the newest checkpoint of any shard that contains its own.

Test: `AccountServiceTest.ShardThatReturnsLoadsTheNewerCheckpointOfAllAccounts`.

Cost: After a split, a start also reads the older shard's checkpoint.
