# checkpoint_copies_reference_events_at_once: after large imports, each checkpoint stalled all sequencer replicas

Status: fixed

Found by: a model, in [a sweep at the design size](../design-size.md).

Symptom: After an import of 390,000 rows, the sequencer's event loop took 99 ms of CPU time for a checkpoint's first step, which is twice the `leader_timeout` of polling nodes.

Cause: `StreamState::save_state` copied its map of reference events in one step. The map has an entry for each login, binding and retained credit since the genesis.

Fix: The map is copied in parts, as the ledgers are. An event that is replaced meanwhile is kept until its turn, so the checkpoint's bytes are the same.

Test: `ReferenceEventMapTest.CheckpointIsCopiedInPartsAndOmitsLaterChanges`.

Cost: None.
