# The driver: rings, batching, the clock and the CPU layout

Times are µs, as p50/p99 of accept latency at 3M orders/s on a 32-vCPU virtual machine, unless stated. Most figures are
single runs of 5 to 30 s, and the host's noise moved p99 by more than any one change did.

## The problem

Version 0.1.0 reached 33/147 at best. Its gateways spent most of their time in TCP system calls, and each link sent on a
fixed schedule that had been tuned to one benchmark. An earlier study built a minimal order path with one process a node
and rings everywhere, and reached 1.7/12.5 to 15.2. It left 100 to 200 ns a stage for everything that it omitted.

## Rings

A record starts on a cache line, with a header that names its own position. The consumer polls the line that brings the
payload, so a hop costs one cache miss, and not one for an index and one for the data. Each operation takes effect in one
store, so either end can be killed at any instruction.

Clients on the gateway's host use the same ring, with the same SoupBinTCP bytes, behind a Unix socket that carries the
descriptor and reports a disconnect. The gateway copies each record before it parses it, and the memory is sealed
against shrinking, because a client is not trusted.

The first profile showed 14 to 21% of samples in scanning rings, and 9 to 23% in the system's clock. `RingScanner` now
reads all headers from one array before it branches on any, and `LoopClock` extrapolates with the time-stamp counter
for at most 1 ms. At 1M orders/s that changed 3.0/39 to 2.6/35.

## One-sided commit was not built

An earlier study let the leader count a store into a backup's ring as a copy. It passed its model, but on equal CPU
placements it gained little or nothing, it works only on one host, and it needed an estimated 550 lines in the protocol
that is hardest to get right. With a quorum of one ring it could ack a single copy.

## Batching without settings

A ring write is cheap, so orders leave at once. A socket send costs about 5 µs. `SendScheduler` gives each urgency a share
of the loop's time, and lengthens the interval between sends only beyond that share. This replaced all pacing settings.

**A wrong guess:** one send that is not critical after each poll would bound a new order's wait, and cost nothing else.
In `fleet` over UDP it collapsed. A responder's ack to its leader waited behind its responses to 24 gateways, and on a
shared CPU each poll also waited for another node. The leader saw a lag of 25 ms, and changed its responder 5,589 times in 13 s.

| Attempt | Accept | Round trip p99 |
|---|---|---|
| The limit of one send | 800/111,411 | 140,902 |
| Half the time share | 659/3,533 | 30,310 |
| A quarter of the time share | 723/1,920 | 12,902 |
| Yielding after full batches too | 691/95,027 | 122,880 |
| One send of each urgency, and no limit on a shared CPU (chosen) | 368/1,472 | 4,403 |

A run at 1M showed the cause: its round trip had a median of 5 ms although nothing was saturated. The result is still
behind 0.1.0's tuned schedule (230 to 285/627 to 960), which also had one more CPU for gateways and three more for its generator.

## System calls leave the order path

A polling node on rings still has UDP traffic: the stream, snapshots and administration. Threads on the background CPUs
make those calls, and pass datagrams through rings. With a wakeup for each stream packet at each gateway, 39% of the
sequencer's samples were in waking them. Reading a busy stream every 200 µs lowered that to 17%.

`egress_cpu` moves a gateway's TCP writes to a thread in the same way. It costs a CPU a gateway, no profile has one to
spare, and it is unmeasured.

## The CPU layout

The first layout copied the study's 8 gateways and 6 engines, and left 4 CPUs for background work. The study had no
checker, trade journal or stream. Those need about 6 CPUs, of which the checker takes 2.3. When they fell behind, the
stream stalled and gateways refused up to 2 million orders in 10 s.

| Gateways, engines | Background CPUs | Accept |
|---|---|---|
| 8, 6 | 4 | 4.7/212,992 |
| 8, 5 | 6 | 3.2/42 |
| 8, 4 | 8 | 3.5/25 and 3.6/28 |
| 8, 3 | 10 | 4.2/39 |
| 6, 4 | 10 | 3.8/31 |
| 10, 4 | 6 | 3.8/20, but the generator's delay had a p99 of 634 |
| 9, 4 (chosen) | 7 | 3.8/37 and 3.4/33, over 60 s, in a later series |

Giving the checker the lowest priority was a mistake. Its backlog then filled, and the load threads waited for it.

## A crash hint

A replica holds a lock for its lifetime, and a thread in each peer on the host waits for that lock. The hint only starts
an election early, so a false or missing one cannot affect safety. `engine-crash` fell from 70 to 91 ms to 15.

## Packet keys

Each sender's key is derived from the cluster key and bound to its configured address. A standby copy of a node at
another address is therefore refused, instead of sharing the original's identity. The cost is that NAT cannot stand
between nodes.

## What remains between 35 and 20

A gateway spends about 700 ns on a request and 700 ns on its response, a leader 430 and a responder 720. The study's
stages took 400 to 490. Host stalls explain about 0.4 of the 2 points of orders over 20 µs. The rest is probably queueing
in bursts, some of which the generator causes: its send delay has a p99 of 90 to 120. Not tried: profile-guided
optimization, and giving requests priority over responses within a burst.
