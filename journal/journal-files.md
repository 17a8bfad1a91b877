# The trade journal as files of fixed ranges

## Problem

The trade journal shared the replicated log's segment chain. A review of storage showed what that cost:

- One bad segment header ended the chain, and recovery removed every later segment. With one bit flipped on each
  replica, 16,383 of 200,000 reports survived although each had two intact copies.
- Replicas delimited records differently, so a damaged record needed a separate patch file, and a hole a sequential
  backfill from the first event: 10 hours for 20 days, without checkpoints.
- Each read copied every segment header on the event loop: 5.7 ms after 20 days.
- The scrub restarted at the first event, and never reached recent data.
- One account's export scanned the stream (24 s at 107 million events), and a past balance walked the account's chain (7 s).

## Decisions

**A file is a function of its range.** Blocks have fixed boundaries, and nothing depends on timing. A file can then be
rebuilt from any mix of sources, so backfill, repair and migration are one state machine (`JournalBuilder`).

**Peers send events, not file bytes.** Bytes would be about 2.4 times fewer, but need a second transfer protocol, and
fail when the same file is damaged on two replicas or their `segment_bytes` differ. The retransmit protocol already
takes each range from whichever replica has it.

**Migration is a repair.** Version 1 segments are one more local source. A blocking conversion at startup would take hours
for a long journal and need its own crash safety.

| Where the incomplete block goes | Verdict |
|---|---|
| A short block at each sync | Replicas' files differ |
| Rewritten in place | A torn write damages synced events |
| In the replica's checkpoint | Tools that read a directory miss the newest events |
| An atomically replaced file | Two more syncs each time, too slow for a reader that follows the journal |
| Two alternating slots in a tail file | Chosen |

The power-loss property test found a mistake in that choice. On resuming, the writer kept the slot with the higher
sequence. But an unsynced slot of the next block can survive a power loss that takes the block before it, and the synced
slot is then the only copy. It now keeps the earlier block's slot unless a block has those events.

| Account index | Verdict |
|---|---|
| Sort each file by account | Reading in sequence order becomes expensive |
| A bitmap of 64 sections for each account | An average account is in 80% of the sections |
| A list of blocks for each account | By estimate up to a byte an event, and no sums |
| Every 256th event and the last, with running sums | Chosen: the chain supplies the rest. About 0.5 bytes an event with 40,000 accounts |

The sequence column is no longer stored, which saves a byte an event and so pays for the index.

**Readers share no state with the writer.** A reader scans the open file itself, once. That costs a read of up to one
file on the reading thread, and saves a lock and a second code path: damaged files use the same scan.

**The retention limit ignores an account service after 10 minutes.** The review proposed that the sequencer keep
`consumed`, so that no service holds back trimming. Stored checkpoints lack that counter and engines compare against it, so
an upgraded cluster could not derive it.

**A replica without unapplied entries installs a checkpoint at once.** The two-copy rule protects only events that the
discarded log could rebuild. Otherwise a rebuilt replica with one peer down would copy the whole journal before voting.

## Measurements

`stream_benchmark` on a loaded 32-CPU virtual machine, one run each.

| Case | Result |
|---|---|
| Longest step of the event loop with 133,515 stub files, under scrub and repair | 69 us of CPU time |
| The same before a disk thread prefaulted the event memory | 9.8 ms |
| Writer thread, an event, with an in-memory disk | 44 ns |
| The same while the index summed trades through a scratch ledger | 154 ns |

The wrong guess was that the 9.8 ms was preemption. It was CPU time: the first touch of a huge page in a virtual machine.
The earlier design had the same faults, in a quarter of the memory.

## Resulting rules

One account's export reads only blocks that have its events. A balance at an old sequence reads one index entry for
most files.

Backfill, repair and migration from version 1 are one operation: rebuild a file from the blocks that
this disk can still read and fetch the rest from the peers, newest file first. Nothing is removed before its replacement
is synced. Events that no replica has become a hole, which `trade_journal_lost_events_total` counts.
A replica that lacks files votes and takes checkpoints, but is `recovering`: replace no other sequencer disk before that ends.

A scrub reads 1.3 million events a second, new files first, and continues after a restart. Each pass
starts a minute after the last.

A replica stores a checkpoint only when its journal is synced through that point. Installing a peer's
checkpoint discards its log, so if that has unapplied entries it first waits until two journals
hold their events.
