# The market data feed

A firm could see no price. The feed had to keep its message numbers through any failover, reach back to the day's first message, and
cost the order path and the disks nearly nothing.

## Numbers

Every replica's engine writes ITCH as it matches, and the next number is a checkpoint section. So any replica can publish or retransmit,
and a failover needs no protocol. A replace is one `U` only if nothing comes between its removal and its rest, so the writer holds the
removal back until its next call; the matcher needs no special case. Engines of 0.3.1 kept no symbols, so the sequencer repeats the added
instruments at the first entry with the new rules, and the first session waits for them.

The first session was to start at the first message. An idle cluster logs none, and `market feeds` failed; now the first view starts it.

## Who publishes

One engine at 100,000 orders/s, rings, sleeping nodes, four CPUs of a loaded machine, three alternating runs. Times are in µs. The delay
is behind the client's receipt of its Accepted, and the age counts from the log entry. The last two options and the script are in the
commit "Measure the feed from the responder, the standby and a follower".

| Option | Delay p99 | Age p50 | Age p99 |
|---|---|---|---|
| **A background thread of the responder** | 326, 221, 189 | 123, 104, 95 | 845, 582, 448 |
| The same thread of the second backup | 291, 330, 227 | 84, 81, 74 | 493, 512, 365 |
| A follower without a vote, on a replica's log files | | 29,491, 22,732, 29,491 | 39,321, 34,816, 39,321 |

The follower sees an entry only once a later one has recorded its commit and both are in a file, and it applies every order a fourth
time. At 3M orders/s its age was 120 ms at p50 and 433 ms at p99, in one run. One that the leader feeds directly was not built: it would
be the second backup, plus a third send for each entry.

The second backup is as fast here. It lost because a group that serves always has a responder, and may have no second backup, or one that
lags or shares its CPU. The responder's event loop only copies the messages to a ring, after its responses. Waking the thread for each
batch cost a sleeping responder 480 to 690 ns a request, so a busy thread now uses a timer. No gain is shown: three
noisier pairs then gave 130, 870 and 1,400.

### At 3M orders/s

`pinned` on rings, 32 vCPUs, three series of 5 s. The host withheld 2 to 8% of the CPU time, and accept p99 was 1 to 77 ms without the
feed, so the series resolves no tail.

| | No feed | 20 µs batches | 50 µs | 100 µs |
|---|---|---|---|---|
| Accept p50, µs | 11.7, 10.2, 5.8 | 15.8, 11.9, 7.3 | 8.2, 7.7, 11.6 | 10.0, 7.9, 7.8 |
| Leader, ns a request | 400, 454, 445 | 421, 420, 401 | 429, 405, 364 | 422, 417, 429 |
| Responder, ns a request | 775, 844, 926 | 845, 911, 883 | 930, 896, 825 | 934, 955, 936 |
| Publishing threads, CPUs | | 1.1, 1.1, 1.2 | 1.0, 1.1, 1.0 | 1.0, 1.0, 1.0 |
| Serving threads, CPUs | | 1.0, 1.1, 1.2 | 1.0, 1.2, 1.3 | 1.2, 1.1, 1.2 |

Longer batches saved little, because packets of 1,400 bytes were already full. Packets on loopback now have up to 8,900 bytes; that gain
is not measured.

That series has no valid delay. The bench's subscriber kept a whole book at a low priority, got 0.2 to 0.4 of a CPU, lost packets and
then measured its own backlog: 4 to 11 s. It now only timestamps and hashes live packets, and compares a snapshot at the end.

## Retention

| Option | Verdict |
|---|---|
| Regenerate from the log | The log is trimmed after two checkpoints, and is ten times larger. One request could cost a replay of 128 MiB |
| Raw ITCH | 32 bytes a message, three times |
| Only one replica keeps it | The day would go with that replica's disk |
| **Every replica keeps compressed chunks, and copies holes from its peers** | 4.2 to 4.6 bytes a message at 3M orders/s |

A restart repeats the messages after its checkpoint, so the archive is synced only before a checkpoint is stored, and that waits for at
most 3 s. A feed that falls 256 MiB behind loses its backlog and gets an image of the book, so the engine never waits.

CPU ns a message, on 2M messages of the standard workload and a loaded machine:

| Step | Book | Compression | Decompression | Bytes |
|---|---|---|---|---|
| A hash table; columns of varints under ISA-L's deflate | 37 | 66 | 216 | 3.32 |
| Slots by the reference's low bits; messages decoded in place | 28 | 79 | 92 | 3.32 |
| zstd level 1; the timestamp as one load | 24 | 78 | 72 | 3.28 |
| **zstd level -100 with Huffman coding** | 22 | 48 | 53 | 3.24 |

Varints without branches, in the second row, gained nothing that this machine resolves. The simulator was not deterministic with
ISA-L, probably because its buffers were not initialized.

The three replicas still do the same work. The next steps are to keep a book only while someone asks for it, and to let one replica
compress for all.

## Subscribers

A MoldUDP64 request has 20 bytes and no proof of its source. A cookie or a padded request would break standard clients, so the ports
serve listed networks only, with one packet a request and a budget for each source. A heartbeat has a request's size, so a count of 0
gets no reply, and no reply is an End of Session; otherwise one forged packet would make two replicas answer each other forever.

The simulator found that a replica exported a corrupt chunk without noticing, so its peers could never fill that hole.

## Independent decoders

Neither Debian, npm nor conda-forge has an ITCH 5.0 decoder that we found. itchfeed 1.6.4 agreed on all 13 message types and on a cluster's
feed and snapshot. Its results are a fixture, and the tests that run it are skipped where it is not installed. tshark checks the framing.
