# stream-6: full sequencer disks left a permanent hole in the trade journal

Status: fixed.

Found by: a model tester of the stream.

Symptom: with a small `stream.retention_event_count`, all three disks filled. After space was freed, every replica
logged that no replica had some events, and `trades export` failed from then on.

Cause: after a failed write, `TradeStore` stopped waiting for the disk, and the rest of that poll overwrote unwritten
events in memory. A failed sync had the same effect on events that were written but not synced.

Fix: `TradeStore` copies each unsynced event before its ring overwrites it, and writes from that copy after an error. It
does not refuse a peer's request for such an event. Stopping the applier was rejected, because one command can exceed a
small ring.

Test: `TradeJournalTest.WriteErrorsOnEveryDiskLeaveNoHole`, for full disks and failed syncs. Without the fix,
`trade_journal_lost_events_total` is not 0.

Cost: none while the ring holds every unsynced event; otherwise one copy of the excess.
