# runbook-12: one corrupt block of a host's only sequencer replica fails that host's backup

Status: fixed

Found by: a model tester.

Symptom: `backup` exits with 1 and names the missing sequences, although the peers are intact. The operator must take it
on another host.

Cause: A backup copies only this host's replica files. The replica's scrub can take hours to reach a journal block, and
it never rereads its log.

Fix: The command reports the damage to the running replica, and waits for the repairs that it already had. It rebuilds
a journal file from its peers. For a log it stores a checkpoint, which the backup takes instead of the segments.

Test: `test_backup_reads_a_corrupt_block_from_another_host` in tests/cluster/test_backup_completeness.py. Its three
cases fail on 452669b.

Cost: Two internal HTTP routes. A backup waits 20 s before it gives up the log, and up to 60 s for each journal file.
