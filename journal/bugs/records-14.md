# records-14: one bad block made a replica without a retention limit give up all that its peers had trimmed

Status: fixed.

Found by: a model tester of the recorded bugs.

Symptom: after one corrupt block, intact files were no longer exported or backed up.

Cause: `JournalBuilder` adopted a peer's whole trimmed range whenever the peers could not supply an event.

Fix: a peer's trimming is adopted only up to the oldest file that this replica retains. Anything later becomes a hole of
its own size.

Test: `TradeJournalTest.ReplicaWithoutRetentionLosesOnlyTheBlockThatItsPeersTrimmed`. Without the fix, the trimmed
sequence is not 0.

Cost: none.
