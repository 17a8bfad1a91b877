# Writing fewer bytes

## Problem

At 6M orders/s the cluster wrote about 830 MB/s, and whether it refused orders varied with the machine. The target was 90 bytes an
order, with the same durability and no more CPU time, because the background CPUs are nearly full at that rate too.

## Where the bytes go

`benchmarks/time_budget.py` prints each thread's `write_bytes`. The table has `pinned` on rings with 3 gateways, 2 engines and 15,000 accounts at
2M orders/s, in bytes an order for all replicas. The totals of the other alternating runs were 126.2 and 129.5 before, and 84.1 after. A third run
after had a backup that lagged behind its log, and is not comparable.

| Files | Before | After | Change |
|---|---|---|---|
| Engines' logs, which become the order record by a rename | 48.9 | 42.7 | Prices are coded against the instrument's last |
| Trade journals | 40.0 | 15.5 | A trade's two reports are one row of bit planes |
| Sequencers' logs | 21.4 | 10.8 | Packed trades were stored as opaque bytes. They are now unpacked, and predicted |
| Feed archives | 14.4 | 14.6 | |
| Checkpoints of engines, sequencers and account services | 3.3 | 1.0 | Zstandard, level 1 |
| Total | 128.1 | 84.6 | |

The bytes passed to `write` were within 1% of `write_bytes`, so rewritten pages and padding do not matter. The device wrote 133 in a run
with 128, including other processes' files. With 6 engines and 40,000 accounts at 3M orders/s, before the checkpoints were compressed, the total was 94.2,
with 8.0 for checkpoints and 45.5 for the engines' logs.

## Each change by itself

The input is files of those runs. Times are ns on a loaded machine, and vary by a third between runs.

| Encoding | Bytes before, after | Encoding | Decoding |
|---|---|---|---|
| An engine's message | 15.9, 13.8 | 26, 31 | 34, 37 |
| A trade in the sequencer's log | 29.0, 14.7 | 10, 32 | 19, 38 |
| A report in the journal, without the index | 29.6, 11.3 | 15, 23 | 19, 18 |
| An engine's checkpoint; the sequencer's | A third; a ninth | 2.1; 1.4 a byte | 0.9; 0.5 a byte |

One outlier widens a bit plane for 128 rows. So a mispredicted field gets the code 0, and its value goes to a list.

**The CPU time rose.** I expected the kernel's shorter writes to pay for the encoding, but much of its time is for each sync and not for each byte. In
the runs above, with GCC's build, in ns an order:

| Threads | Before | After |
|---|---|---|
| Engines' logs | 168, 164, 165 | 186, 189 |
| Sequencers' logs | 39, 38, 38 | 57, 58 |
| Trade journals | 110, 109, 105 | 107, 110 |
| Engines' checkpoints | 4, 5, 3 | 16, 15 |

That is about 50 ns, where the disk and feed threads together take 750. The table for `PackedRows`' shuffles, which replaced a loop over the
mask's bits, is included: with one fewer stall on store forwarding, it lowered a trade's encoding from 42 ns to 32.

A journal block no longer gives direct access to one event. A reader decodes the block once, in about 4 µs, and keeps it.

## Compatibility

- **The log.** If only blocks named their encoding, release 0.4.0 would take a new one for damage, and truncate the log. So a segment
  that starts after the activation has a new version, which it refuses. The same holds for a compressed checkpoint.
- **The journal.** Replicas have equal files, and a resumed file relies on equal events giving equal bytes. The active version differs between
  writers for a while, and a standby or a restore writes old events late. So the sequencer stores the version in each report's unused
  byte, and no writer needs to know it.
- With the released 0.4.0, a loaded cluster was upgraded, rolled back, upgraded and activated without a violation. Started after the
  activation, 0.4.0 changed no log, but renamed the open journal file as it does a damaged one. So a block keeps the old encoding if it has
  any event from before the activation, which that release might otherwise record as lost.

## What lost

- One loop over the messages of all entries, without a branch at an entry's end: 22.5 ns against 22.5. The chain from a type to the next offset bounds both.
- A branch for the escapes, instead of a conditional increment: no difference.
- The first version copied its input with `std::ranges::copy`, which GCC 12 compiles to a loop over bytes. That cost 60 ns an order.
- Prefetching the displaced orders of the feed's book: 372 and 391 ns an order for its thread, against 386, 383 and 374.
- Order ids coded against the account's last would save about 2 bytes an order, by a count on the same input, for a table lookup in each
  message. Not built.
- Twice the checkpoint interval would save half as much as compression, and double a restart's replay. Not built.

## What remains

An engine's message has 3.6 bytes of ClOrdID, 2.6 of order ids, 2.4 of entry header, 1.8 of account and 1.9 of prices. The feed's thread is the
largest user of the background CPUs, with 360 to 390 ns an order: two passes over the messages, for the book and the columns, each mispredict the type.

## At 6M orders/s

Three runs of 60 s of dfebcb26, with the optimized build, the feed and the record, an uncapped disk and at most 0.01 CPUs of steal. None had a violation. They did not alternate with an earlier commit.

| | 1 | 2 | 3 |
|---|---|---|---|
| Written bytes an order | 89.0 | 91.7 | 89.4 |
| Refusals | Some; not counted | 0 | 0 |
| Accept p99, µs | 1,792 | 56 | 58 |
| Round trip p99, µs | 78,643 | 422 | 390 |
| Nodes whose journal lag grew | 11 | 14 | 15 |
| Feed messages missed live, with no drop at the subscriber | 1,947,253 | 286,251 | 25,818 |

That is 534 to 550 MB/s, which would fit a cap of 600, but [no capped run was possible](scaling.md#the-briefs-fleet-with-the-speed-work-of-041). The background threads use 4.5 to 5.2 of their six CPUs,
and wait for one more than twice as long as they run. So CPU time probably binds now, and the feed's thread, with 1.8 CPUs, is its largest user.
