# Compressing the log

## Problem

The cluster wrote 205 bytes an order without the feed, which is 1.2 GB/s at 6M orders/s: about all that one disk sustains. Each trade
is stored six times, but the engines' logs are the larger part: three copies of 46 bytes an order, against 42 for the sequencers' logs
and 31 for their journals.

## Options

The input is the logs of `kestrel bench` with 40,000 accounts, in runs of 128 KiB. Its engine entries were split into one message each, with
random tags and times, as on an engine that has its own CPU. Cells are bytes and ns for each message, from one run on a loaded Xeon; times
varied by up to a half between runs, and their ratios much less. `benchmarks/log_codec_benchmark.cpp` at 7d275d0 has all of them.

| Encoding | Engine | Sequencer |
|---|---|---|
| None | 46.0 | 57.5 |
| LZ4 | 33.9, 118 | 26.5, 113 |
| Zstandard, level 1 | 25.4, 208 | 17.8, 211 |
| Messages grouped by type; Blosc's byte shuffle and LZ4 | 18.9, 105 | 14.6, 159 |
| The same with Zstandard | 15.1, 186 | 12.2, 160 |
| The same with the bit shuffle and LZ4 | 15.5, 87 | 14.3, 104 |
| **Grouped by type; the bit planes that change** | 15.8, 34 | 20.9, 31 |

A general compressor finds little in rows of random ids and prices, and an entry's checksum is 4 incompressible bytes. The last four rows
omit the checksum. Blosc would have been less code, but three replicas encode each order: 87 ns are 1.6 CPUs at 6M orders/s.

Not built:

- Letting the journal be the log of trades saves at most 42 of the 205 bytes, and only 14 of what is now left. It would also put
  the journal, which is written after the commit, into the recovery of the log.
- Omitting constant bytes and not bits, as the journal does, gives 23.5 bytes on the same input.
- Bit planes for the journal would save perhaps 10 of its 31 bytes, and lose the direct access to one event that account queries use.

On an idle EPYC host with `pinned` on rings, alternating, in three runs of 10 s each, before the encoder's loop was tuned:

| | Plain | Bit planes |
|---|---|---|
| Bytes written an order, 5M/s without the feed | 207, 206, 201 | 115, 112, 106 |
| The same at 3M/s with the feed | 257, 233, 234 | 129, 129, 132 |
| CPU ns an order of the log's disk threads, 5M/s | 108, 107, 106 | 224, 211, 213 |
| The checker's log reader | 191, 179, 162 | 158, 164, 168 |

The reader decodes, but no longer rereads the uncommitted end of the log at each poll.

## The file

Offsets in the ring and in memory stay those of plain entries, so only the files changed.

- **Finding an entry.** An index in memory would have to be shared with the read thread and rebuilt by each tool. Instead no block
  crosses a 1 MiB boundary, which costs about 2% in padding and allows a binary search.
- **Truncating.** Rewriting a block's prefix could lose synced entries at a power loss, and copying the segment takes too long for a
  failover. The header has a kept size that one aligned write lowers.
- **A write during a truncation** reads ring bytes that new entries overwrite. With plain entries the prefix stayed valid, and counted as
  synced. A block fails as a whole, so that write now counts for nothing.
- **Checksums.** Recomputing them on reading could bless an entry that was damaged in memory, so the block has a digest of the originals.

## What failed

- The first decoder sealed each entry directly after building it, and the first encoder copied a `StoredEntry` for each. Both stalled on
  store forwarding. A second pass cut decoding from about 70 to 42 ns, and plain variables cut the encoder's loop by more than half.
- Moving the first message's type into the entry's row saved a tenth of the plane encoding, less than expected.
- By itself the compression made `pinned` worse. It moves work from the disk to the background CPUs, which were already full, and the
  gateways' stream went through a thread there: at 5M orders/s, three of three runs refused orders, against two of three.
  It needs [the stream on rings](stream-on-rings.md).

[Writing fewer bytes](written-bytes.md) continues this.
