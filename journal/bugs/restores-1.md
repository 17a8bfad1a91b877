# restores-1: match numbers repeated on one host without a refusal

Status: partly fixed

Found by: a model tester.

Symptom: Two trades had the same match number (a) if `new-generation` followed a restore and the parent of `DIR` was not
writable, or (b) if a restore in the original `DIR` followed one in another parent directory.

Cause: (a) Only `restore` refused without a generation record; `new-generation` took a missing one for 0. (b) The record
belongs to a parent directory, but was trusted for the whole host.

Fix: Both commands share one check. `cluster init` writes the record 0, and so does a healthy sequencer replica of a
cluster without test accounts. Each later generation also leaves a marker in /var/tmp, and a record below a marker counts
as missing. Any user can write there, so a marker never selects a generation.

Test: `test_new_generation_without_a_generation_record_needs_the_generation` and
`test_generation_in_another_parent_directory_invalidates_the_record` in tests/cluster/test_backup_completeness.py. Both
fail without the fix.

Cost: One empty file per generation. `new-generation` needs `--generation` on a host without a record.

Open: (b) remains if the marker could not be written or has been removed; no other persistent directory is writable by
every user. `test_restore_repeats_no_generation_after_the_markers_are_removed` is expected to fail. Requiring
`--generation` always would close this and operator-9's case of other hosts. It was not done, because it breaks every
released restore procedure, and replaces the record with the operator's memory in the common case too.
