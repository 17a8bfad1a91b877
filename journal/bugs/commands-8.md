# commands-8: a backup under load could have a gap in its trade journal

Status: fixed

Found by: a model tester.

Symptom: `journal summary --verify` failed on 12 of 156 backups. They restored whole, because their logs had the events.

Cause: The replica could complete a block between the copies of the open file and of its tail file. The check counted
the log's events, so it saw no gap.

Fix: The tail file is copied first, and the copy of a running replica is repeated until its journal is whole without the
log.

Test: `test_backup_reads_a_corrupt_block_from_another_host[trades.*.open]` in tests/cluster/test_backup_completeness.py
fails without the second part. The test of a slow backup under load verifies the journal too, but does not always meet
the race.

Cost: None.
