# The sequencer at 30M orders/s

## Problem

30M orders/s make 13.4M reports/s, which leaves each thread 75 ns a report. Both benchmarks had stopped running: engines could no longer be
played by admin nodes, and a subscriber needs a status reply to join. A test now runs both.

All figures are from `sequencer_benchmark` in the quick build: three replicas, 100 gateways, 32 engines and 400,000 Zipf accounts on one
idle host of 32 vCPUs. Costs are ns of CPU a report. Rows 1 to 3 alternated on one host, and row 4 and rows 5 and 6 each had another.

| Code | Reports/s, millions | Leader's loop | Journal thread | Busiest sending thread |
|---|---|---|---|---|
| 0.1.0 | 5.3, 7.5, 8.1 | 169, 128, 111 | | 118, 104, 85 |
| Before (3fa38307) | 4.4, 4.2, 4.5 | 214, 213, 205 | 171, 165, 159 | 92, 86, 78 |
| Packing, shared blocks, prefetches (c2b5dd6a) | 9.1, 9.4, 9.1 | 110, 101, 109 | 84, 79, 80 | 44, 46, 42 |
| Send lanes, batched counts (3e13326d) | 12.9, 13.6, 11.1 | 72, 72, 85 | 44, 41, 57 | 48, 44, 36 |
| The same, overloaded, MTU 9,000, files in memory | 11.0, 11.2, 10.8 | 78, 84, 83 | 91, 60, 62 | 53, 37, 55 |
| Building and linking in one pass, alternating with that | 11.5, 14.0, 14.3 | 79, 66, 62 | 57, 57, 52 | 52, 45, 41 |

So the sequencer had regressed by 40%, and the rest of the difference from 9.2M was the host. The main cause was the count of each
account's executions at each engine, added in 0.2.0: 102 MB at this size, with a cache miss and a TLB miss for most reports and no prefetch.
`link_event` had 42% of the leader's samples.

## Each change

These come from profiles before and after; the changes of one row above were not timed apart.

| Change | Gain |
|---|---|
| Prefetch the count | The miss moved to the prefetch instruction, which still cost 20 ns: it waits for the page walk |
| Collect 8,192 increments for each engine, and apply them together | 20 to 9 ns |
| Route, pack and sign on two sending threads, which read the store's blocks | About 20 ns of the leader's loop, and 12 of a backup's. A lane that is behind skips flushes, so its packets grow |
| Prefetch 16 trades ahead within one pass that builds and links | About 12 ns; see the last row |
| The store is a queue of shared blocks | The journal's copy is gone, and so is the second buffer for a stalled disk |
| An open-addressing account index with 32-byte slots and prefetches | About 60 to 15 ns of the journal thread |
| Journal batches of 8,192 events, and no by-value copy before encoding | About 25 ns of that thread |

## Parallel apply lost

[The design on paper](partitioning.md) gave each worker some accounts, whose reports it links into the slots of one ring. 6d6692bf has a
prototype of that step alone. Wall ns a report:

| One thread | 1 worker | 2 workers | 4 workers |
|---|---|---|---|
| 34, 34, 37 | 36, 37, 44 | 25, 42, 54 | 27, 31, 35 |

Every worker must read every trade from another core, and neighboring slots belong to different cores, which probably defeats the
prefetchers. At best it saves 10 ns for four more cores, and it needs a barrier before each grant and checkpoint. A pipeline keeps the
ledgers on one thread, and the simulator runs the lanes' code inline.

## Bytes

A packet stores once the bytes that all its rows share, and a mask of the others. Unlike the journal's codec it needs no transform, suits a
sparse partition, and has a frame of about 40 bytes. It costs about 5 ns to pack and 3 to unpack. Fewer than 8 rows are sent as they are.

| UDP payload bytes a report | Before | MTU 32,768 | MTU 1,500 |
|---|---|---|---|
| Leader to gateways | 65 | 31 | 34 |
| Leader to one backup; also engine to leader | 29 | 16 | 17 |
| Backup to an account service | 65 | 31 | 34, or 17 with two shards |

The standard workload has 29 bytes at an account service. Engines pack, and the leader logs the bytes as they arrive, so the log shrinks too.
Packing at the leader would have left half-full datagrams at MTU 1,500, which end each GSO burst. Forwarding from one backup to the other
would have changed the replication protocol, and moved the bytes without removing them. Masks of bits instead of bytes would give about 25
bytes, but need BMI2; neither was built.

## The retransmits

At 5M orders/s in `pinned` the sequencers retransmitted 24, 27 and 31% of the stream without a loss. A service fetched whatever trailed the
leader's heartbeat by 10 ms, and a backup's sending thread on a full CPU is often later than that. The reply then waited in the same queue. The
timeout is now 100 ms, counted in heartbeats so that the service's own delays do not count, and an empty push exposes a lost tail. Three
alternating runs retransmitted 0.0%, and the backups' loops fell from 391 to 426 ns a report to 114 to 195.

## Limits in seconds

The store, the rejoin limit, a new leader's repeat and the ledger checkpoint interval were event counts, which cover 50 to 300 ms at this
rate. `LoadScale` multiplies them by the measured rate over 3M/s. A setting would have been wrong until someone raised it. The store grows only
into blocks that a disk thread has touched, because a first touch cost over 200 ns an event on these hosts. The scrub's rate is unchanged.

## What stands in the way

[The manual](../src/stream/README.md#capacity) has each part's headroom.

- The leader's loop has no margin. Before the last change its samples were: building and linking 33%, the counts 11%, copies for the log and the
  backups 10%, the copy into the store 7%, verifying and receiving 8%, unpacking and checking trades 10%. A report must write one cold line
  and misses about one more, so I put the limit near 20 ns. Next are the counts on another thread, and the optimized build, which this
  benchmark has not had.
- With files on the one shared disk, the journals were 5 to 10 million events behind after 5 s. Three replicas write 1.9 GB/s at this rate,
  so a replica with a disk of its own is unmeasured, and so is any run longer than 10 s.
- An unsharded service that pauses for 1 s does not catch up within 4 s. With two shards and files in memory it took 0.9 to 3.1 s. One that
  falls behind still fetches what is also pushed, up to 37% of the stream in one run.
