# checker-lag: the bench's checker made 60 s runs at peak load refuse millions of orders

Status: fixed. The fix of [peak-2](peak-2.md) caused it.

Found by: a model, while measuring the figures again.

Symptom: Three of three 60 s runs of `pinned` on shared memory had 8 to 16 view changes and refused 7 to 25 million
orders. The runs of 22a83c2 between them had no view change.

Cause: The checker's reader listed a directory for each file that it opened, and did so after every 32 log entries.
It fell behind from the start, so it kept about 15 GB of trimmed segments. After 50 s the virtual disk's writes took
20 to 60 ms instead of 1 ms, and the sequencer lost its leader. [stream-starvation](stream-starvation.md) prolonged that.
Keeping only one replica's segments was tried, and did not help.

Fix: The reader opens each directory once, and takes 256 entries in a poll.

Test: `RetainingDiskReaderTest.OpensAFileWithoutListingTheDirectory` and `EngineLogReaderTest.PollReads256Entries`.

Cost: None.
