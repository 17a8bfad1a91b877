# core-4: one account service that had lost the stream blocked logins, although the other was current

Status: fixed.

Found by: a model tester of the core.

Symptom: after 12 million further reports, most orders of a 250-account login got `unavailable` after 10 s. With that
service killed, they were accepted at once.

Cause: `LedgerLoader` preferred whichever service answered last, and replayed every event after its snapshot, from the
journal if necessary.

Fix: a reply that is more than `retention_event_count` behind makes the other service the preferred one. A load keeps
asking while it replays onto such a snapshot, and starts again from one with at most half the lag.

Test: `LedgerLoaderTest.LeavesAStaleServiceForACurrentOne`. Without the fix, it replays 50,000 events.

Cost: further snapshot requests while a load replays onto a stale snapshot.
