# stream-8: a retention limit removed nothing on a full disk

Status: fixed.

Found by: a model tester of the stream.

Symptom: the operator set `stream.journal_retention_bytes` and restarted the replicas whose disks were full. They kept
every file and stayed `failed`.

Cause: a replica loaded its checkpoint only after the log's recovery had written to the disk, so it did not know where
the day started. Also, the record of a trimming could not be written to a full disk, and was not retried.

Fix: the checkpoint is loaded before any write, and the day starts in `trades.days` count too. The record is written
again after each removal, and then periodically,
until it succeeds.

Test: `test_retention_limit_frees_a_full_disk` in tests/cluster/test_journal_retention.py, and
`TradeJournalTest.TrimmingOnAFullDiskIsRecordedOnceThereIsSpace`. Without the fix, no file is removed, and the record is
missing.

Cost: none.
