# runbook-6: a failed restore gave advice that could not work, and a full disk was reported as an I/O error

Status: fixed

Found by: a model tester.

Symptom: `restore` asked for `--genesis`, which it does not have, and an interrupted one had no procedure. A backup disk
that filled during a copy gave "Input/output error", with the live replica's file first.

Cause: The advice came from code that `restore` shares with `new-generation`. `std::filesystem::copy_file` reported EIO
instead of the write's errno.

Fix: Each command gives its own advice, and the runbook has the procedure. `copy_regular_file` keeps the errno.

Test: `test_failed_restore_gives_advice_that_works` and `test_backup_names_a_disk_that_fills_during_a_copy` in
tests/cluster/test_backup_completeness.py fail without the fix.

Cost: None.
