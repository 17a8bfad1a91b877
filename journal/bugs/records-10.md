# records-10: `journal summary --verify` passed a journal without its oldest file

Status: fixed.

Found by: a model tester.

Symptom: It printed `verified true` with `first` 8193, although nothing was trimmed.

Cause: It started at the first event that it found.

Fix: It fails if events are missing between the generation's start, or the recorded trimming, and the first event.

Test: `test_backup_without_a_manifest_restores_unless_its_journal_has_a_hole` in
tests/cluster/test_backup_completeness.py.

Cost: A replica that is still copying old files fails the check.
