# replicas-7: A replica that started on a full disk did not recreate a removed marker

Status: fixed

Found by: a model tester.

Symptom: Process crashes then left the group `blocked`.

Cause: The check ran only once the storage was open.

Fix: Each retry of the start checks the marker too.

Test: `DiskFaultTest.RemovedMarkerIsRecreatedDuringAStartOnAFailingDisk` failed without the fix.

Cost: None.
