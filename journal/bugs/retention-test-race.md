# retention-test-race: the test of a retention limit on a full disk failed now and then

Status: fixed

Found by: a run of CI.

Symptom: `test_retention_limit_frees_a_full_disk` found no free space after the restart, in 7 of 144 runs under load.

Cause: The test took a healthy replica for one that has trimmed. If the newest log file is empty, its replacement reuses
the block, so the replica is healthy before the account services report. It trimmed within 0.5 s each time.

Fix: The test waits for the space, and also requires that the first journal file is removed.

Test: The same.

Cost: None.
