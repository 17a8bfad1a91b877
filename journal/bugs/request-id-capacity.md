# request-id-capacity: After 4 million chosen request ids, every further one but a kill's is refused

Status: open

Found by: the project's records.

Symptom: Such actions get `capacity_exceeded` for good. Generated ids still work.

Cause: A chosen id has no date, so dropping it could let it apply twice, and the table is in replicated memory.

Fix: Not attempted. An exact answer for every id ever used cannot have bounded memory, so it needs the table on disk, and with it in checkpoints, backups, the standby and the genesis.

Test: `RequestLogTest.KnownBugChosenIdIsAcceptedAfterTheCapacity`, which is expected to fail.
