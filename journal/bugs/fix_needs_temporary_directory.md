# fix_needs_temporary_directory: The FIX adapter exited without a writable temporary directory

Status: fixed

Found by: a model tester.

Symptom: A reset with 60,000 undelivered reports ended the process with a disk I/O error.

Cause: SQLite spilled the reset's statement to a temporary file.

Fix: `PRAGMA temp_store = MEMORY`.

Test: `DatabaseTest.NeedsNoTemporaryDirectory`.

Cost: A reset holds its unacknowledged reports in memory once.
