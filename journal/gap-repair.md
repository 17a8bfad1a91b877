# Gap repair

## Problem

A gateway holds all orders while it has a gap, so repair time is order latency. The same code must
close a one-packet gap on loopback and carry an account service through millions of events at a
2 ms round trip.

## Options

| Option | Verdict |
|---|---|
| MoldUDP64's own request, one datagram for each round trip | 21 events per 2 ms at MTU 1,500, or 10,500 a second (computed). It has no negative reply. Not built. |
| Delay the request in case the packet was only reordered | Adds the delay to every real loss, to save a few duplicates. Not built. |
| A fixed timeout | One value cannot suit 100 us and 2 ms. Not built. |
| Immediate requests, a window of 32, a timeout from echoed send times | Chosen. |

`RangeFetcher` is that mechanism. Gateways, account services, journal backfill and tools all use it.

Measured in the unit tests' simulated network: 2 s at 1.2 million events a second, with 1% loss on
every datagram, repairs included. An episode is a period in which the gateway is not current.

| MTU | Round trip | Episodes | Median | Longest | Share of time |
|---|---|---|---|---|---|
| 32,768 | 100 us | 79 | 100 us | 1.0 ms | 0.5% |
| 1,500 | 100 us | 1,064 | 100 us | 0.55 ms | 5.7% |
| 32,768 | 2 ms | 74 | 2.0 ms | 5.2 ms | 8.1% |
| 1,500 | 2 ms | 356 | 3.05 ms | 18 ms | 67% |

A gap takes one round trip, but in the last row gaps overlap. No episode nears `gap_timeout`, so
nothing is refused, yet most orders wait. The remedy there is the partitioned fan-out, in which a
gateway receives, and so loses, only its share of the packets.

## Decisions

- **Backups answer on their own loop.** A separate thread would need a concurrent event store. A
  budget of 4,096 events a poll bounds the delay to replication instead.
- **A backup holds a request that is ahead of it.** The leader can publish before a backup has
  applied the event. A refusal would send exactly the newest gaps to the leader.
- **A backlog is detected by a round trip.** After a pause the socket holds old packets with no gap
  between them. A timestamp would rest on clocks, so the gateway asks the leader for its position.
- **The journal never has a hole.** After a checkpoint install it lags behind the events in memory
  and is filled in order. The cost: that replica trims no log until the backfill ends.

## Cost per event

`stream_benchmark`, three alternating runs each, on a busy 32-core EPYC. Each row is one change.

| Stage | Change | Before | After |
|---|---|---|---|
| Gateway: decode, retain, dispatch | Non-temporal stores into retention | 16.2 to 17.4 ns | 10.0 to 15.9 ns |
| The same | Retention's page faults taken at startup | 10.1 to 13.7 ns | 8.3 to 8.7 ns |
| Partitioned publishing, 100 gateways | Prefetch the next slot of each buffer | 54 to 60 ns | 22 to 32 ns |

Encoding the whole stream costs 2.3 to 3.4 ns.

## What was wrong at first

We assumed that Wireshark ignores bytes after the last MoldUDP64 message. Version 4.0 reads them as
another message, and reports an invalid count and length, for heartbeats too. The last message's
length now includes the authentication trailer, and a heartbeat repeats the last event so that it
has a message. As a side effect, a lost last report arrives with the next heartbeat, with no request.

## Review of the changed tests

`GapRepairTest` was edited twice to follow the product. Both edits were less strict than the original, and neither
hid a fault: the restored checks pass.

| Commit | Edit | Verdict | Now |
|---|---|---|---|
| 9c28c8d | The single lost report moved to a test of the delivered events only; the counts were checked for two reports | Weaker: it dropped the ledger, gap and retransmit checks for one report | Both cases run all checks |
| 9c28c8d | 99 retransmits instead of 100 with multicast | As strict: the heartbeat carries one event | Unchanged |
| 9c28c8d | A new leader's packets may be twice as large | Weaker: any one old event passed, for partitioned gateways too | A MoldUDP64 packet has exactly the newest event, and a partitioned gateway's has none |
| 8160a8f | Three tests stopped the account services, in both fan-outs | Weaker: they no longer showed that the services fetch nothing under multicast, nor that they spare the leader, which was that commit's purpose | The services run, and the counts include their exact fetches. The mid-reply test drops only the gateway's replies |
