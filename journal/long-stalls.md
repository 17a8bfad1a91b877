# The tail at 3M orders/s

Runs are `pinned` with clients and nodes on rings, for 3 or 4 s on 32 vCPUs of an otherwise idle machine. Times are µs. Each list
has one run of each round. The host was noisy in the third round of the first table, and all of its runs were slow.

## The roofline

A skeleton of the order path, without sessions, recovery or checkpoints, has an accept p99 of 10 to 18 on such a machine. The host's ticks
alone make 0.5 to 0.6% of its orders take over 20 µs, so all other causes together may add 0.4%. Its gateway needs 800 ns a request,
and Kestrel's 1,200 to 1,400.

## Each change, by leaving it out

The optimized build with 10 gateways and 5 engines, and no feed. [That build's own gain](optimized-build.md) is 15% at a gateway.

| Left out | Accept p50 | Gateway, ns a request | Runs with refusals | Decision |
|---|---|---|---|---|
| Nothing | 2.5, 2.8, 3.2 | 1,037, 1,169, 1,453 | 2 | |
| Prefetching of queues and report logs | 3.4, 2.9, 3.7 | 1,491, 1,341, 1,553 | 2 | Kept |
| Polling the stream's timers every 20 µs | 3.3, 2.8, 3.5 | 1,528, 1,328, 1,562 | 2 | Kept |
| Growing heaps by 64 MiB | 3.1, 2.7, 3.6 | 1,409, 1,274, 1,512 | 1 | Kept for the load generator at 6M/s, where an earlier study measured it |
| Confining unpinned nodes | 2.9, 2.9, 3.6 | 1,208, 1,229, 1,541 | 1 | Kept; no gain is resolved |
| A batch size for each ring | 2.9, 2.6, 3.6 | 1,289, 1,291, 1,556 | 2 | Dropped; no gain is resolved |
| Smaller steps in a backlog | 2.7, 2.9, 3.6 | 1,250, 1,301, 1,482 | 3 | No gain is resolved here |
| Sleeping between batches | 2.5, 2.7, 3.5 | 1,238, 1,258, 1,553 | 0 | Dropped |

The first row also had 1,375, 1,382 and 1,424 ns in three other runs, so these runs show the direction of the first two gains, not their size.

**Sleeping lost.** The second backups and the whole sequencer slept for 200 µs between batches on two CPUs, which freed enough for 10
gateways and 5 engines (commit a8c098a). 22 of 39 such runs refused orders, and none of 6 without the sleep. The sequencer's checkpoints then
still stalled it for tens of milliseconds, which may be what the sleep made worse. The layout also left the background threads five CPUs,
and the feed needs about two more. With 9 gateways and 4 engines, and nothing sleeping, p99 was 30, 27 and 37.

## What slow orders wait for

A temporary build tagged each event loop step over 8 µs with the work in it, and `perf record` took the context switches, inter-processor
interrupts and page faults of the spinning CPUs. Each sampled slow order was attributed to the stall on its three nodes that explains most of it.

These runs have 9 gateways, 4 engines and the feed. The host withheld 0.7 to 6 CPU seconds in each, which decided p99. Cells are percent
of all orders that took over 20 µs.

| Cause | As released | A session for each spinning node | That, at nice -20 |
|---|---|---|---|
| A kernel worker on the node's CPU | 0.48, 0.93, 0.51 | Under 0.17, under 0.08, 0.27 | Under 0.05, 0.07, 0.03 |
| A tick of up to 80 µs on most CPUs, and its backlog | 0.70, 1.04, 0.81 | 0.71, 0.67, 0.79 | 0.72, 0.81, 0.86 |
| All causes | 8.5, 7.0, 3.9 | 9.7, 5.7, 3.8 | 4.4, 6.9, 2.6 |
| Accept p99 | 698, 576, 152 | 1,344, 506, 142 | 368, 883, 70 |
| Feed messages that the bench's subscriber lost | 1,640, 0, 0 | 858,364, 1,393,746, 0 | 308,020, 502,617, 2,886,451 |

Most of the rest are stalls of over 50 µs without any event in the guest. Idle nodes have them too, and they follow the host's steal time.
Page faults, inter-processor interrupts and checkpoints were never among the 15 largest causes, and a gateway's periodic tasks at most 0.05.

**Kernel workers reach the spinning CPUs although these are far from the disk's interrupt.** The pinned nodes share one session, so one
autogroup's weight is divided among 20 CPUs, which then look nearly idle to the load balancer. A session for each spinning node, with its loop
and its autogroup at nice -20, removed that cause. The bench's feed subscriber then lost datagrams, so it was released only
with a high weight for that thread too.

Smaller steps in a backlog (commit e921a33) were not resolved here either. Their best run had p50 3.8 and p99 38.

## A second round, with the time budget

[The budget](time-budget.md) names each slow order's cause in every run, so a change is judged by the cause that it should remove. Cells are
percent of all orders over 20 µs, in runs of 8 s with the feed. The first host withheld 0.02 to 0.16 CPUs, and the minimal path had a p99
of 16.6 there.

| Change | Preemption | Tick backlog | Bursts | Accept p99 | Decision |
|---|---|---|---|---|---|
| None | 0.26, 0.17 | 1.29, 0.94 | 0.53, 0.53 | 46, 53 | |
| **Highest weight for spinning threads** | Under 0.04 | 1.33, 1.13, 1.22 | 1.04, 0.72, 0.65 | 62, 37, 34 | Kept. The rows below have it |
| No feed | 0 | 1.26 | 0.71 | 42 | The feed no longer shows in the tail |
| Smaller steps at gateways, leaders and responders | 0 | 1.12, 1.36, 1.24 | 1.50, 1.34, 0.79 | 62, 54, 43 | Dropped: each step's sends cost a burst more than it gains |
| The same, with 11 gateways | 0 | 1.18 | 0.20 | 42 | |
| The same, with 5 engines | 0.02 | 0.70 | 0.21 | 74 | The responder drains the backlog |
| `SCHED_FIFO` | 3.0, 1.9 | 1.68, 0.74 | 1.00, 0.45 | 125, 82 | Dropped: the kernel takes 5% of each CPU for its other threads, in long slices |
| Idle-priority spinners, so that no background vCPU halts | 0 | 0.95, 1.29 | 0.50, 0.36 | 38, 43 | Dropped. The guess was that waking vCPUs displace spinning ones; the lone stalls stayed |

The last two are in commit 7851cd97. A temporary build also tagged each stall with the work in it. Checkpoints, timers and the feed's writes were each at most 0.03. Stalls of one node
without an event in the guest were 0.5 to 2.9 in all. They were spread over idle and busy steps like the time itself, so they are the host's.

The second host withheld 0.2 to 2.0 CPUs, which decided p99, but not these two causes:

| Change | Tick backlog | Bursts | Decision |
|---|---|---|---|
| None; cheaper polling and ring writes than above | 0.84, 1.04, 1.13 | 0.41, 0.67, 0.41 | |
| **A commit time for each command of a backlog** | 0.76, 0.71, 0.89 | 0.55, 0.34, 0.50 | Kept |
| That, and smaller steps at gateways only | 0.74, 0.84, 0.80 | 0.56, 0.43, 0.53 | Dropped; no gain is resolved |
| 8 gateways and 5 engines | 0.64 | 0.27 | |
| That, and the commit times | 0.48, 0.45 | 0.25, 0.20 | [Not the default](time-budget.md#what-stands-in-the-way). The first run also had smaller steps |

**The commit times make no order faster.** The responder gave all commands of a poll the time at which it had applied the last, which
overstated the accept latency of the earlier ones. It now reads the clock after each, while more are waiting.

A tick lasted 52 µs at the median on that host, and its ends on the nodes' CPUs were 15 µs apart. The generator then sends 150 overdue orders
within a few µs. The slow ones among them took 22, 25 and 30 µs at the quartiles, with 11 before the leader and 13 after it.

**Letting either backup answer was not built.** It would hide the responder's lone stalls, a third of all, or 0.15 to 0.3 on a quiet host. But both
backups would need a CPU each, and the two further CPUs gain 0.5 as a fifth engine.

## Not measured

The deferral of TCP writes rests on the earlier study, in which p50/p90 fell from 35/125 to 28/90; the runs without it timed out here.
With it, TCP clients had p50 30 and 36, and p99 144 and 755. Reading requests before responses was built but did not run, and no copy or queue
between session, account and channel was removed: the gateway's profile is flat, with no function outside the loop above 3%.
