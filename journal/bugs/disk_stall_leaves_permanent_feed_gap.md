# A stalled read under load left a feed gap on every replica

Status: fixed.

Found by: a model tester.

Symptom: After a subscriber's request had met a stall of 6 s on each replica, none had 35 of 39 sampled messages.

Cause: The thread that takes the engine's records also read the archive, so the engine dropped its backlog at 128 MiB.
In the same code, a failed sync was repeated without its writes, whose pages Linux had marked clean.

Fix: Reads run on a disk thread. The serving thread waits 100 ms for one, and not at all while one is overdue; a
repeated request gets the late result. The archive keeps its writes until they are synced, and repeats them after a
failure.

Test: `FeedStoreTest.StalledReadDelaysNoRecordAndAnswersALaterRequest` and `WritesOfAFailedSyncAreRepeated`.

Cost: A thread switch for each old chunk that is read, and up to 16 MiB of unsynced chunks in memory.
