# A kill's audit row

## Problem

A kill must not wait for an admin node's disk, so its row could be lost while the kill survived ([K17](bugs/K17.md)).

## Options

| Option | Result |
|---|---|
| A spool in `/dev/shm` (0.3.0) | Survives a crash, but not a power loss |
| Also send the row over HTTP to a file at each sequencer replica (0.3.1) | The kill waits only 100 ms for it, so a slow disk still loses it. It took three threads and a second store |
| Rebuild the row from the stream | It would have no operator, reason or request id |
| Every row in the replicated state | Refusals and attempts without a sequencer need the files anyway, and checkpoints would grow without bound |
| **Only a kill's row, and only until an admin disk has it** | Chosen. The row commits no later than the kill |

A row has about 400 bytes, and up to 4 KiB if its texts need escapes, but a channel message has at most 255. Fixed fields
would need several messages too, and would change with each new audit field. So the sequencer gets the JSON text in parts, and
never parses it.

The admin node releases a row once its own disk or a peer's has the attempt, even with an unknown outcome: the sequencer's
request log completes that. Rows that stay are read over HTTP from any replica, so `audit list` has them without a leader. Asking
through the channel would have written a log entry at each poll. A copy that is imported twice is listed once, by its attempt id.

A kill no longer waits for its attempt's sync before it is sent. The readers of the old spool and fallback files remain.
