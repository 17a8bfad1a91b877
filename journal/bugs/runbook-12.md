# runbook-12: one corrupt block of a host's only sequencer replica fails that host's backup

Status: open

Found by: a model tester.

Symptom: `backup` exits with 1 and names the missing sequences, although the peers are intact. The operator must take it
on another host.

Cause: A backup copies only this host's replica files.

Fix: None was tried; it needs a way to read a remote replica's journal and log.

Test: `test_backup_reads_a_corrupt_journal_block_from_another_host` in tests/cluster/test_backup_completeness.py is
expected to fail.

Cost: None.
