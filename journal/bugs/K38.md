# K38: some paths have little or no test

Status: partly fixed. No defect is known on any of them.

Found by: a model that read the tests' documented limits.

Symptom: The account service's converter for 0.1.0 ledgers had only the stored fixture.
The simulator crashes a process only between two polls, never reaches the limits that are constants,
and permits any reject for open orders or message rate while that limit is set. The systemd units never ran live.

Cause: The simulator is single-threaded and small, and the test machines run no systemd.

Fix: The converter has a test in which neither a peer nor the journal can supply the ledgers. The rest is unchanged. SIGKILL
in tests/cluster and the audit ends processes within a poll, and the gateway's unit tests reach the overload limits and
check both count limits.

Test: `AccountServiceTest.ConvertsACheckpointOfTheFirstReleaseWithoutItsPeer`.

Cost: None.
