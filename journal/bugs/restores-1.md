# restores-1: match numbers repeated on one host without a refusal

Status: fixed

Found by: a model tester.

Symptom: Two trades had the same match number (a) if `new-generation` followed a restore and the parent of `DIR` was not
writable, or (b) if a restore in the original `DIR` followed one in another parent directory.

Cause: (a) Only `restore` refused without a generation record; `new-generation` took a missing one for 0. (b) The record
belongs to a parent directory, but was trusted for the whole host.

Fix: Both commands share one check. `cluster init` writes the record 0, and so does a healthy sequencer replica of a
cluster without test accounts. Each generation also leaves a marker in /var/tmp, and a record counts only if it equals
the highest marker. Any user can write there, so a marker never selects a generation. A first fix trusted a record without
any marker, so (b) returned once /var/tmp was cleaned or read-only. A cleanup by age or of everything removes the record's
own marker no later than the newer ones, and nothing writes that marker again.

Test: `test_new_generation_without_a_generation_record_needs_the_generation`,
`test_generation_in_another_parent_directory_invalidates_the_record` and
`test_restore_repeats_no_generation_after_the_markers_are_removed` in tests/cluster/test_backup_completeness.py. All
fail without the fix.

Cost: One empty file per generation. Both commands need `--generation` on a host without a record or without its marker.
