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

