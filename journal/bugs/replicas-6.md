# replicas-6: Recreating the leader's marker caused an election

Status: fixed

Found by: a model tester.

Symptom: With `leader_timeout` of 50 ms, removing a large marker deposed the leader.

Cause: The fix of [replication-5](replication-5.md) allocated the marker on the event loop.

Fix: The thread for reads allocates it. That thread never waits for a write or a sync.

Test: `DiskFaultTest.EventLoopDoesNotAllocateARemovedMarker` failed without the fix.

Cost: A disk that also hangs reads delays the recreation.
