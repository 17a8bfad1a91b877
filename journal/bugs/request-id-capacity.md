# request-id-capacity: After 4 million chosen request ids, every further one but a kill's is refused

Status: open

Found by: the project's records.

Symptom: Such actions get `capacity_exceeded` for good. Generated ids still work.

Cause: A chosen id has no date, so dropping it could let it apply twice, and the table is in replicated memory.

Fix: Not attempted. It needs the table on disk.

Test: `RequestLogTest.KnownBugChosenIdIsAcceptedAfterTheCapacity`, which is expected to fail.
