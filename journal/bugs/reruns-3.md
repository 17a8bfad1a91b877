# reruns-3: `journal summary --verify` failed after the repair of an open journal file

Status: fixed

Found by: a model tester.

Symptom: It called a `.segment` file corrupt, on the replica and in its backups, although every event was readable.

Cause: The rebuild keeps the damaged original under the closed name until the new open file is full. The original has no
trailer, which the check required.

Fix: The check accepts a closed file beside an open one of the same range, if it ends with a whole block or the open
file reaches its last block. Every event must still be readable.

Test: `test_repaired_open_journal_file_passes_verification` in tests/cluster/test_backup_completeness.py, which fails
without the fix.

Cost: None. The original still takes space until its replacement is full, and backups copy it.
