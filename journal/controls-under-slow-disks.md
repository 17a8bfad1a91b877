# Controls under slow disks and imports

## Problem

A kill shared the sequencer's ring with trade reports, and its one thread with imports. While either was occupied, the gateways still
saw a live stream, so the killed account traded on: for over 40 s behind a full ring, and for 1.4 to 1.9 s behind an import at the size limit.

## Room for controls

| Option | Result |
|---|---|
| Each ring keeps its last slot for controls | Useless at a backup, which must append the leader's orders before the control that follows them |
| Backups report their free slots | An ack has no spare byte, so it would need a new message and a rule version |
| **The leader stops orders and trades by the group's synced index** | It already knows that index. The same rule is the promised bound on unsynced orders, and each ring applies it to its own index to stop growing |

The rule needs the age of the oldest unsynced entry. The log's index has a cursor for each 32 KiB, which at a low rate hides any
age, so `LogBacklog` keeps samples of its own. A backlog is normally written at a limited rate, which depends on the appends. With orders
stopped, that would be 8 MB/s, so an excessive backlog is written at full speed.

## Stopping trading

Room does not help in `fsync` mode, with a full tmpfs, with a paused application, or behind an import. There the sequencer tells the gateways to stop.

| Option | Result |
|---|---|
| The sequencer stops publishing | Also stops queries, and a backup stands in for the leader |
| It only withholds its confirmation of the stream's end | Takes `silence_timeout`, up to 1 s. Behind an import, the last order was still accepted after 1.1 to 2.0 s |
| **The reply also ends the gateway's confirmation** | Trading stopped after 0.6 to 1.0 s in 10 of 12 runs; the other two are below |
| Stop during every long command | Every large import would refuse orders, although no control waits |
| Apply controls inside an import | Its events must be consecutive, and publishing them is half of its time. A control would also invalidate its dry run |

Two wrong guesses delayed this. An entry counted as applied when its command began, but a kill that waits behind an upload shares the import's last entry.
The delay was first measured without the leader's own stalls, which on a busy host were most of it.

## The reading of the clock

A limit or halt is submitted only after its reading of the clock. At first that reading waited behind the import and counted as the control. Any
query of the clock then stopped trading, and trading could resume before the limit arrived: it did in one run of three on an overloaded host.

| Option | Result |
|---|---|
| The reading names the action that it is for | Needs a new parameter, and leaves the gap before the submission |
| Apply the import in steps, between log entries | Not built. Checkpoints, backups, the journal's tail and read barriers all rely on an import being one command |
| **The leader answers a reading at its commit** | It depends only on the entry's time and the view's offset. The control then waits in the log, like a kill |

The times are from 199,000-row updates on four CPUs of a busy host.
