# Checkpoints without a stall

## Problem

All replicas copied their state at the same log index, which stopped the group for 5 to 8 ms per
30 MB.

## Options

- `fork` copies page tables synchronously, adds a fault to each first write, and cannot run in the
  simulator. Not built.
- A copying thread either races with the event loop or can make it wait for a descheduled thread.
  Not built.
- Copy-on-write tables, copied by the event loop over 250 ms (chosen). The bytes are those of an
  immediate copy, so the format and the digests are unchanged and the simulator covers it.

`checkpoint_benchmark` has 30 MiB of state and changes 8 random rows in each poll. Three runs on a
shared machine:

| Variant | p99 of a poll | Longest poll | Total, with the changes |
|---|---|---|---|
| One copy | | 6.2-6.3 ms | 6.3 ms |
| 1,258 bytes in each poll | 2.8-4.3 us | 150-280 us | 24 ms |

Starting the snapshot takes 3 to 11 us.

The event loop also used to page in the next buffer, one fault every 100 us, and the writing thread
copied the whole checkpoint once more. A background thread now prepares the buffer, and the file is
written from it directly, 4 MiB at a time. These changes were not measured separately.

Channel queues, changed logins and reference events are still copied at once. They are small unless
a peer stops confirming responses or many logins are added after genesis.

## In a cluster

At 300,000 orders/s on the `pinned` profile, with a checkpoint every 12 MB of log, the p99 of each
second was 499-531 us for `deep-book` and 486-544 us for 400,000 accounts (one run each). That
excludes the old stalls, but cannot show an effect of a few microseconds. With both loads on one
engine, p99 was about 200 ms before and after this change; [order-indexes.md](order-indexes.md) has the cause.
