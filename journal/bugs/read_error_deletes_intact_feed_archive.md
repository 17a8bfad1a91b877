# Two seconds of read errors made all replicas delete their feed archive

Status: fixed.

Found by: a model tester.

Symptom: No replica had the session's first 196,608 messages.

Cause: A failed read left zeros, which failed the checksum, and the segment was removed. An error while loading a
segment removed it too.

Fix: An unreadable chunk stays stored, and is a hole until a read succeeds or a peer's copy is written over it. A failed
load is repeated every second.

Test: `FeedStoreTest.UnreadableChunkIsAHoleOnlyUntilAReadSucceeds`, `BadSectorIsRepairedFromAPeer` and
`NoFailedCallOfALoadOrReadLosesAMessage`.

Cost: A bad sector is repaired only from a peer whose chunk has the same bounds. Until then, the other replicas serve
that chunk.
