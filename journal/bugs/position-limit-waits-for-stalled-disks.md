# position-limit-waits-for-stalled-disks: a limited account's login waits for the sequencer's disks

Status: fixed

Found by: a model tester.

Symptom: While all three sequencer disks stall, the first order after a login waits for the stall's end, if the account has a position limit and has traded.

Cause: The positions came from the journal's account index, which has only written events.

Fix: They come from a [snapshot](../position-snapshots.md) and the account's chain, which the replicas serve from memory. Without a snapshot, as for a position query, the newest 8,192 events come that way too.

Test: `PositionLoginTest.NeedsNoJournalWithoutASnapshotOfPositions`.

Cost: None of its own.
