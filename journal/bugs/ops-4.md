# ops-4: two restores repeated match numbers if the nodes could not write beside the cluster directory

Status: fixed

Found by: a model tester.

Symptom: Both restores exited with 0 and started generation 1.

Cause: A failure to record the generation was only logged, and a missing record was read as generation 0.

Fix: A missing record means "unknown", and `restore` then requires `--generation`. `backup` and the installation of a
generation write the record too. A record that cannot be raised is removed; if that fails as well, the sequencer replica
does not start.

Test: `test_restore_without_a_generation_record_needs_the_generation` in tests/cluster/test_backup_completeness.py; it
fails without the fix. `GenerationRecordTest.UnwritableRecordIsAnErrorOnlyIfItIsOutdated` covers the unwritable record.

Cost: A restore needs `--generation` on a host without a record.
