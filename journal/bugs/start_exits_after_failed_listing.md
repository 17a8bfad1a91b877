# start_exits_after_failed_listing: a replica exited if the first listing of its data directory failed

Status: fixed.

Found by: a model's review of changed tests.

Symptom: If `getdents64` on the data directory failed with EIO at a start, a sequencer or an engine printed `cannot list` and exited with 1. After a failed read of `replica.state`, it waited instead. Nothing was lost.

Cause: `open_posix_disk` lists the directory to remove temporary files. That precedes the [wait for a readable directory](replica_stays_failed_after_read_error.md), and each of its errors ended the process.

Fix: Each node with a data directory repeats that listing in the same wait, and holds the directory's lock meanwhile. The other errors of `open_posix_disk`, such as a held lock, still end the start.

Test: The `listing` cases of `test_start_waits_until_the_replica_state_is_readable`.

Cost: A process that waits answers no HTTP request. It logs the error at least once a second.
