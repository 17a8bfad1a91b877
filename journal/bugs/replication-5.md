# replication-5: A replica with a failing disk did not recreate a removed marker

Status: fixed

Found by: a model tester.

Symptom: Process crashes then left the group `blocked`.

Cause: The check ran on the disk thread, after a successful write. A hung sync and a failed replica skipped it too.

Fix: The event loop checks the marker every 250 ms, whatever the disk's or the replica's state.
[replicas-6](replicas-6.md) and [replicas-7](replicas-7.md) correct this fix.

Test: `DiskFaultTest.RemovedMarkersAreRecreatedWhileTheDiskFailsOrHangsOrTheReplicaHasFailed` failed without the fix.

Cost: Four `fstat` calls a second on the event loop.
