# start_exits_after_failed_listing: a replica exits if the first listing of its data directory fails

Status: open. Nothing is lost, and the systemd units restart the process.

Found by: a model's review of changed tests.

Symptom: If `getdents64` on the data directory fails with EIO at a start, a sequencer or an engine prints `cannot list` and exits with 1. After a failed read of `replica.state`, it waits instead.

Cause: `open_posix_disk` lists the directory to remove temporary files. That precedes the [wait for a readable directory](replica_stays_failed_after_read_error.md), and each of its errors ends the process.

Fix: None was tried. The start would have to repeat the listing, but still exit at the other errors of `open_posix_disk`.

Test: The `getdents64` cases of `test_start_waits_until_the_replica_state_is_readable` are expected to fail.

Cost: None.
