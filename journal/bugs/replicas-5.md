# replicas-5: An unfit leader kept its role if both backups' syncs were slow

Status: fixed

Found by: a model tester.

Symptom: With syncs above `leader_timeout`, a leader with 90% loss stayed, and a third of the answers were late.

Cause: The fix of [replication-7](replication-7.md) vetoed every handover.

Fix: The veto applies only to the preferred replica.

Test: `SlowLeaderTest.LossyLeaderAlsoHandsOverToBackupsWithSlowSyncs` failed without the fix.

Cost: None.
