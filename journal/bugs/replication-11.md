# replication-11: A disk that filled during the conversion from 0.1.0 failed the replica until its restart

Status: fixed

Found by: a model tester.

Symptom: The replica stayed `failed` after space was freed.

Cause: The conversion writes while the storage is read, and errors of that step were final.

Fix: A failed write defers the conversion to `finish_recovery`, which is repeated.

Test: `UpgradeTest.ContinuesWithoutARestartOnceAFullDiskHasSpace` failed without the fix.

Cost: None.
