# A failed listing ended a starting sequencer replica with SIGSEGV or SIGABRT

Status: fixed.

Found by: a model tester.

Symptom: One EIO of `getdents64` gave a signal instead of a message.

Cause: The node checked its directory twice. If only the first check failed, the replica opened without a stream server.
The journal asserted that its listing succeeded, and its catalog took a failed one for an empty directory.

Fix: The replica checks once, and fails with that result. A failed listing of the journal ends the process with its
message.

Test: `test_failed_listing_at_a_sequencers_start_is_no_crash`.

Cost: None.
