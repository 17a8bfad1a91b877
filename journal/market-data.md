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
| A background thread of the responder, the first choice | 326, 221, 189 | 123, 104, 95 | 845, 582, 448 |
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

### Moving it to the standby

[The time budget](time-budget.md) showed why the delay was milliseconds. Four publishing threads woke 20,000 times a second each, on
background CPUs that were 90% busy, and waited there four times as long as they ran. Their weight was small, because 20 pinned nodes shared one
autogroup. The bench's subscriber had the same weight, and so its sockets overflowed.

The second backup, the *standby*, already polls, and no order waits for it. It now sends from its event loop, and the publishing thread is
gone. The objection above is met by the leader, which knows whether both backups keep up, and otherwise publishes from its serving thread.
Sending from the leader's loop would be faster, but a long list of destinations could then slow orders.

`pinned` on rings at 3M orders/s, runs of 8 to 10 s. The last two rows ran on a host that withheld 0.2 to 0.8 CPUs, and the others on quiet ones.

| Publisher | Delay p50 | Delay p99 | Runs that lost messages |
|---|---|---|---|
| The responder's thread | 230, 165 | 18,842, 9,728 | 1 of 2 |
| The standby, two on a CPU with a sequencer backup | 608, 845, 422, 3,174, 336 | 13,107, 26,624, 6,861, 29,491, 11,674 | 3 of 5 |
| Two standbys on a CPU, alone | 56 | 499 | 0 of 1 |
| A CPU for each; too few remain for the checker | 39 | 144 | 1 of 1 |
| **Two on a CPU, and a subscriber of high weight** | 82, 76, 81, 74, 75 | 845, 685, 742, 3,942, 640 | 0 of 5 |
| Three CPUs for the four | 56 | 5,427 | 0 of 1 |

The first layout failed because those CPUs were saturated before the sends. A p99 of 100 needs a CPU for each standby and more: 3% of the
orders come in bursts, which two standbys on one CPU cannot follow, and the leader sends to a standby only every 50 µs.

The feed's background time fell from 1.9 CPUs to 1.1, and the standbys' rose by 0.6. The encoder allocated 8 MB for each chunk and touched
few of those pages, each time other ones, which was the growth of memory. It now keeps one buffer.

What remains is 135 ns for each message and replica: the book 36%, the columns 24%, zstd about 18%. One replica could compress for all, but
the others would have to keep their messages until they had its chunks, and that saves 0.25 CPUs only where all three share a host. It was not built.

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

## Subscribers

A MoldUDP64 request has 20 bytes and no proof of its source. A cookie or a padded request would break standard clients, so the ports
serve listed networks only, with one packet a request and a budget for each source. A heartbeat has a request's size, so a count of 0
gets no reply, and no reply is an End of Session; otherwise one forged packet would make two replicas answer each other forever.

The simulator found that a replica exported a corrupt chunk without noticing, so its peers could never fill that hole.

## Independent decoders

Neither Debian, npm nor conda-forge has an ITCH 5.0 decoder that we found. itchfeed 1.6.4 agreed on all 13 message types and on a cluster's
feed and snapshot. Its results are a fixture, and the tests that run it are skipped where it is not installed. tshark checks the framing.
