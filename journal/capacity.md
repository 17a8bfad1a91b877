# What binds at 6M orders/s, and on sockets

All runs use `pinned` with the optimized build on an idle host of 32 vCPUs, with files on disk and without the feed unless stated.
Times are µs. No run had a violation. Each row is one run.

## Rings

After [the compression](log-compression.md) and [the stream on rings](stream-on-rings.md), no run refused an order, and none had an
append stall or a stream gap. The rate is still not sustained, because the generator stalls.

| Gateways, engines | Checker | Seconds | Carried | Accept p50, p99 | Send delay p99 |
|---|---|---|---|---|---|
| 8, 4; the host's first run | Nice value | 12 | 4.69M | 7.7, 659 | 3,378,000 |
| 8, 4 | Nice value | 30 | 6.00M | 6.9, 150 | 275,000 |
| 8, 4 | Idle time | 12 | 5.83M | 8.8, 7,168 | 459,000 |
| 7, 4 | Idle time | 12 | 5.97M | 7.3, 109 | 25,000 |
| 8, 4 | Idle time | 60 | Did not end within 150 s | | |
| 8, 4, with the feed | Idle time | 10 | 3.73M | 7.5, 62 | 5,610,000 |

The seven background CPUs of the second row have 1,170 ns for each order:

| Checker | Its log reader | Log writes | Journal | Account services | Retransmits | Other |
|---|---|---|---|---|---|---|
| 653 | 107, and 160 when it keeps up | 171 | 109 | 69 | 86 | 24 |

So they are full, and two thirds of their work is the bench's. The checker's five threads average 80% of a CPU each, and its reader needs a whole one. When
they lag, the load threads store 250 bytes for each unchecked order in new memory. That those page faults are the stalls is likely, and not shown:
the first run, on memory that the virtual machine had never touched, was by far the worst. From second 14 of the second row, every second
second had a p99 of 4 to 9 ms, which is the period of the checkpoints. The other seconds had 60 to 220.

- `SCHED_IDLE` for the checker, with the sequencer backups' CPUs added (90b59de), cut the disk threads' wait for a CPU from 400 to 980 ns an
  order to 120 to 150. It did not help the generator, so it was removed.
- The sequencers retransmitted 20 to 30% of the stream, although nothing was dropped and no gateway had a gap. Probably the account services
  fetch what a backup on a shared CPU pushes more than `kPushTimeout` late. That is not fixed.
- The feed adds 900 ns an order on the same CPUs. This host cannot carry it, the checker and 6M orders/s together.

## Sockets

| Nodes, rate | Change | Accept p50, p99 | Round trip p50, p99 | Send delay p50, p99 | Reads, writes, TCP segments for each order |
|---|---|---|---|---|---|
| Rings, 3M/s | None | 24, 93 | 570, 1,370 | 294, 883 | 0.13, 0.15, 0.30 |
| | Responses may take 60% of a loop, not 35% | 25, 100 | 589, 1,382 | 352, 947 | 0.11, 0.22, 0.38 |
| | The client collects for 50 µs, not 200 | 22, 84 | 563, 1,344 | 262, 858 | 0.15, 0.16, 0.34 |
| UDP, 1M/s | None | 51, 152 | 406, 1,139 | 107, 531 | 0.49, 0.51, 1.19 |
| | 60% | 51, 162 | 352, 1,062 | 109, 429 | 0.48, 0.56, 1.21 |
| | 60%, and the client does not collect | 61, 181 | 435, 1,139 | 89, 368 | 0.56, 0.51, 1.33 |

Nothing was kept. Both ends batch only because they are busy with loopback sends, so a shorter wait at one end becomes a longer one at the
other. At 3M/s, over half of the round trip precedes the client's `send`. A guess that bare TCP acks were a large cost was wrong: they are
8 to 19% of the segments. `io_uring` was not tried, because it saves only the entry of [a call that takes 5 µs](transport-system-calls.md).

## The second round: rings

With a cheaper checker, the first profile at 6M orders/s showed three more causes. The optimized build, without the feed:

| Cause | Evidence | Change |
|---|---|---|
| The load threads stored the checker's backlog | 100,000 page faults a second, and up to 27% of their time in the kernel. So the earlier guess was right | [The checker's cost](checker-cost.md) was halved. The faults are 0 while it keeps up. The storage is unchanged |
| Four standbys and two sequencer backups saturated two CPUs | They used 330 of 333 ns an order, and read their logs from disk | A third CPU, from a gateway, above 4M orders/s |
| A checkpoint copied every unconfirmed message twice, in one step | Every second second had a p99 of 7 to 70 ms, with 1,000 page faults a second in leaders and responders. Without checkpoints, no such period. The queue to a lagging sequencer may have 600,000 trades; its size was not sampled | The checkpoint shares the queues' blocks, and copies them in parts. Its buffer's estimate includes them |

The three were not measured separately. Before them, three runs of 15 s carried 4.1M, 5.6M and 5.9M, the last without checkpoints.

| Gateways, engines, load threads | Seconds | Accept p50, p99 | Round trip p99 | Worst second's accept p99 |
|---|---|---|---|---|
| 7, 4, 6 | 12 | 7.6, 63 | 448 | 326 |
| 6, 5, 5 | 12 | 8.6, 86 | 704 | 157 |

`pinned` has at least 8 gateways, so the layout that `--rate` selects has 8, 4 and 5. It was measured later, after the spinning threads had got a higher
weight, on a host that withheld up to 0.2 CPUs. No run that ended had a refusal or a violation.

| Offered | Feed | Seconds | Carried | Accept p50, p99 | Round trip p99 |
|---|---|---|---|---|---|
| 6M | Off | 60 | Had not ended after 90 s, and gave no report | | |
| 7.5M | Off | 4 | 6.9M | 11.8, 131 | 374,000 |
| 9M | Off | 4 | 6.05M | 12.6, 1,178 | 1,914,000 |
| 6M | On | 12 | 4.6M | 8.5, 88 | 3,355,000 |
| 6M; 6 gateways, 4 CPUs for standbys and 8 for background threads | On | 10 | 5.97M | 10.2, 84 | 56,500 |

**So 6M orders/s is not sustained.** What stands in the way:

- The checker's log feeder is one thread, and needs 155 of the 167 ns that a CPU has for each order. In the three of these runs that timed it, it ran for about 82 ns an
  order. Then the checker lagged, and the load threads took 65,000 to 92,000 page faults a second. That probably also happened in the 60 s run, and is not shown.
  The next step is a feeder thread for each log.
- Five load threads end at about 7M orders/s, before the cluster does.
- The feed adds about 360 ns an order on the background CPUs and 200 on the standbys', or three CPUs, which this host lacks.

## The second round: sockets

A load thread sent to all of its sessions, and only then read reports and drew requests. Cells are round trip p50/p99 of two runs of 2 s, without the feed.
Accept p99 was 86 to 106 with nodes on rings and 147 to 171 over UDP, in every variant.

| Sends between two reads | TCP and rings, 3M/s | TCP and UDP, 1M/s | TCP and UDP, 3M/s |
|---|---|---|---|
| First series: all | 582/1,216, 646/1,280 | 512/1,011, 544/1,101 | 922/1,741, 883/1,664 |
| One (7e6e620b) | 550/1,600, 474/1,382 | 448/909, 416/934 | 819/1,843, 794/1,818 |
| Second series: all | 621/1,306, 589/1,242 | 550/1,101, 506/1,075 | |
| All, but due requests are added after each | 582/1,280, 550/1,216 | 493/1,075, 474/1,165 | |
| **Six** | 563/1,229, 557/1,229 | 486/1,075, 474/973 | |

With one send, a share of 70% for a gateway's writes lowered the median at 1M/s to 390 and 374, and raised p99 at 3M/s to 1,741 and 1,715, so it was dropped. More load
threads, taken from the nodes, moved the wait to the gateways: 461/1,242 with 8 at 3M/s, and 429/1,075 with 10 at 1M/s.

**The targets are missed, and no system call was removed.** At 1M/s the six load threads spend 85% of their time in the kernel, and the gateways 82%, at about one
send for two orders. A round trip of 180 leaves 160 sessions no time to batch, so it needs about twice those calls, and more CPUs than the host has.

## The third round: the check runs after the load

### The run that did not end

The 60 s run at 6M orders/s without the feed was repeated with the threads' times sampled. It was no hang of the cluster. The checker had 1.3 CPUs of the 2.8 that it needs in the first 20 s, and its
log feeder 0.3 of 0.7. Once the checker's backlog was full, the load threads waited for it, so the load took about 120 s. The feeder stayed at 0.25 to 0.46 CPUs, since it pauses while its queues are full,
and the checker's memory grew to 38 GB of orders that awaited their records. From second 130 the checker's threads had ended, and the run was stopped at second 170. In the next step one thread
reads and checks the rest of the logs; its progress was not sampled. So the single feeder was not the limit during the load, and a thread for each log would not have helped: the CPUs were full.

### Options

At 6M orders/s the background threads need 5.3 CPUs, and the checker and its feeder 3.4 more. The host has 7 for them.

| Option | Verdict |
|---|---|
| A feeder thread for each log | Not built. It frees no CPU |
| One feed book and one compression for a group | Not built. It frees at most 1.3 CPUs, and only where all replicas share a host |
| Record a history, and verify that | It adds 800 MB/s to the disk that the nodes use |
| Defer the checker, and read the logs during the load | It leaves the feeder's 0.7 CPUs, and needs 20 GB more |
| Defer both, without knowing when a record was committed | Weaker: an order that spends a withdrawal that preceded it would pass |
| **Defer both, and sample each log's commit position every 20 ms** | Chosen. It takes 0.2 CPUs, and 137 bytes of memory an order |

Each sample marks the backlog as a batch of records would have, and the feeder later fills that batch. A reader of the files sees a commit about 30 ms late, so the check knows as much as
before. The memory is touched in advance, which took 30 s for 56 GB on a new virtual machine. The check of 373M requests then takes 70 s.

### Rings

The optimized build, with the feed and the record, on a host that withheld at most 0.02 CPUs. No run had a violation or a refusal.

| 6M orders/s; CPUs of standbys, load, background | Seconds | Accept p50, p99 | Round trip p99 | Send delay p99 | Feed delay p99 |
|---|---|---|---|---|---|
| 3, 5, 7 | 5 | 8.3, 66 | 20,070 | 19,866 | 29,491 |
| 4, 5, 6 | 5 | 6.5, 56 | 800 | 736 | 845 |
| 3, 6, 6 | 5 | 5.7, 98 | 461 | 346 | 8,397 |
| **3, 6, 6; sustained** | 60 | 6.5, 112 | 531 | 406 | 20,480 |

A burst is 18M orders/s for 500 µs, which no part carries. Five load threads spread it out, so more of its wait is in the round trip and less in accept latency. The first row, which was also the
host's first run, shows that five have no reserve. So the default is the layout that was sustained, although its p99 misses 100 and its feed lags by 20 ms. The second
row would meet both, but was not run for 60 s. To meet both with reserve, the host needs one more CPU.

In the 60 s run, the six background CPUs had 1,000 ns for each order, and ran for about 880. The feed took 320, the engines' logs 160, the journals and the sequencers' logs 150, the account
services 80, the bench's subscriber and sampler 60, and the UDP send threads 55. The three standby CPUs were full: 370 for the standbys and 130 for the sequencer's backups.

| 3M orders/s; two alternating runs of 6 s | % over 20 µs | Accept p99 | Feed delay p99 |
|---|---|---|---|
| The check during the load | 2.05, 2.64 | 32, 39 | 442, 365 |
| **After it** | 1.27, 1.83 | 23, 28 | 368, 275 |
| After it, with five engines and three standby CPUs | 1.44, 1.42 | 27, 27 | 291, 291 |

The deferral alone removes 0.8 points. No order waited for the checker's CPUs, so it probably slowed their sibling hyperthreads and evicted shared caches.

The engines' UDP send threads polled every millisecond with nothing to send, which took 0.13 CPUs in these runs. They now sleep after 100 ms.

### Sockets

With TCP clients and rings at 3M orders/s, a load thread spent 44% of its time in `send`, 21% in `recv` and 7% in `epoll_wait`, and a gateway 29% in `send` and 15% in `epoll_wait`. Two thirds of
a `send` is the receiver's side of the loopback. The load threads' queue was the largest part of the round trip's tail, so they got two of the checker's CPUs. One run of 2 s each:

| Nodes, rate | Change | Accept p50, p99 | Round trip p50, p99 | Send delay p99 |
|---|---|---|---|---|
| Rings, 3M/s | None: 6 load threads | 20, 80 | 410, 1,088 | 755 |
| | **8 load threads** | 20, 75 | 346, 858 | 429 |
| | Also Reno instead of the host's BBR | 19, 73 | 346, 774 | 406 |
| | Also two sockets a poll, earlier writes, and batches of 100 µs | 20, 262 | 285, 800 | 461 |
| | Reno; 9 gateways, 3 CPUs for their writes, 7 load threads, batches of 100 µs | 20, 76 | 480, 1,114 | 416 |
| UDP, 1M/s | None | 51, 157 | 403, 973 | 416 |
| | Reno; 9 load threads | 62, 184 | 384, 1,075 | 171 |
| | Also no batches, and 70% for writes | 68, 187 | 349, 973 | 149 |
| UDP, 3M/s | Reno; 8 load threads | 92, 288 | 640, 1,843 | 339 |

The congestion control is the operator's choice, so it stays. Over UDP a faster client only moves the wait to the gateways.

Three alternating rounds of 2 s followed, at a later commit. A star marks a run in which the host withheld 0.6 to 3.6 CPUs; the one with 3.6 refused 1,475 orders. "Early writes" lets two sessions
whose output has waited 500 µs, or 250 at 1M/s, exceed the limit of one write for each poll, instead of 64 after 2 ms.

| Nodes, rate | Gateways, engines, load threads | Accept p50 | Accept p99 | Round trip p99 |
|---|---|---|---|---|
| Rings, 3M/s | **11, 3, 8** | 26, 22, 23 | 173, 74, 89 | 1,062, 832, 909 |
| | 10, 4, 7 | 24, 21, 24 | 93, 81, 88 | 1,024, 922, 1,024 |
| UDP, 3M/s | **11, 3, 8** | 133\*, 95, 115 | 819\*, 272, 285 | 2,867\*, 1,664, 1,741 |
| | The same; early writes | 104, 86, 214\* | 291, 272, 94,208\* | 1,587, 1,536, 116,326\* |
| | 13, 3, 6; early writes | 88, 76, 94 | 230, 203, 288 | 1,690, 1,741, 1,613 |
| | 11, 4, 6; early writes | 106, 86, 147\* | 259, 237, 8,397\* | 1,626, 1,664, 19,251\* |
| UDP, 1M/s | **11, 3, 8** | 62, 57, 88\* | 173, 162, 1,075\* | 960, 934, 2,304\* |
| | The same; early writes | 62, 62, 58 | 189, 189, 192 | 922, 960, 934 |
| `fleet`, 3M/s | **24, 8, 5** | 352, 288, 336 | 1,843, 1,114, 1,715 | 3,430, 3,533, 4,557 |

**No socket target is met.** The round trip with rings is at its target of 900, from 1,229. I expected the 2 ms limit to set the tail over UDP, but early writes gained under a tenth
at 3M/s and nothing at 1M/s, so they were not kept. A CPU that moves from the clients to the gateways lowers accept latency and raises the send delay.

What stands in the way is the cost of a loopback send, about 5 µs for UDP and 8.5 for TCP. By estimate, an order without batching costs 22 µs in its gateway, 15 in the engine and 12 in
the client. A round trip of 180 µs leaves 160 sessions no time to batch, so 1M orders/s would need about 49 CPUs.

### Fresh traces, and the central check

`benchmarks/make_trace.py` wrote a new trace of 12M rows, or 4 s at 3M/s, for each run. Its instruments go to the engines in turn, and its logins to the gateways by count. The cluster
had rings, 8 gateways and 6 engines.

| Instruments | Accept p50 | Accept p99 | % over 20 µs | Round trip p99 |
|---|---|---|---|---|
| 600 | 3.1, 2.8, 2.9 | 24, 15, 23 | 1.25, 0.70, 1.23 | 149, 298, 189 |
| 12,000 | 3.7, 3.3, 3.4 | 28, 24, 23 | 1.75, 1.20, 1.21 | 323, 333, 266 |

The central check ran as in [its comparison](../benchmarks/central_check/README.md), over TCP and UDP with 10 gateways, in three alternating runs of 2 s. The highest rates and Redis's script were not measured again.

| Orders/s | Check | Accept p50 | Accept p99 | Round trip p99 |
|---|---|---|---|---|
| 300,000 | In the gateway | 33, 32, 31 | 107, 102, 106 | 422, 403, 394 |
| | C++ service | 72, 86, 100 | 190, 221, 224 | 467, 474, 550 |
| | Redis command | 115, 136, 139 | 291, 346, 378 | 608, 550, 698 |
| 3M | In the gateway | 99, 90, 122 | 256, 275, 298 | 1,715, 1,843, 2,022 |
| | C++ service | 176, 171, 195 | 531, 493, 538 | 1,664, 1,600, 1,792 |

The local check halves accept latency. At 3M/s the service's round trip is no worse, probably because its held orders leave in fewer datagrams, which leaves the gateway more time for writes.

## `fsync` mode

One run of 2 s each, on a host that withheld 0.2 to 0.4 CPUs. Nothing was changed.

| Cluster | Accept p50, p99 |
|---|---|
| `small`, 5,000 orders/s | 947, 1,626; with `replicated`, 178, 429 |
| `pinned` on rings, 300,000/s | 1,152, 10,445. [The disk's limit](fsync-commit.md) for twelve replicas is about 800 |
| Offered 3M/s, of which it carried 2.37M | 2,534, 14,131 |

## 6M orders/s at ee4cdfdf

The one sustained run did not repeat. Three runs of 60 s, with 8 gateways and 4 engines, the check after the load and at most 0.13% steal time, had no violation:

| | 1 | 2 | 3 |
|---|---|---|---|
| Unavailable, millions | 43.5 | 29.5 | 34.7 |
| Accept p50, µs | 7.5 | 6.05 | 6.7 |
| Accept p99, µs | 285,082 | 245,760 | 265,421 |
| Feed messages missed live, millions | 19.3 | 11.0 | 19.7 |

Journal lag grew in each. Whether the host or a later commit is the cause was not measured.
