# HTTP limits, the kill switch's paths and the audit record

## The HTTP server

cpp-httplib 0.11, Debian 12's version, reads and inflates a whole request before any handler sees it, so
1 MB of gzip took 1 GB without a token. It also holds a thread for each connection, and ordinary nodes had two.

| Option | Why not, or result |
|---|---|
| A newer cpp-httplib | Not in Debian 12, and still one thread for each idle connection |
| Its pre-routing hook | Runs after the request line has been buffered |
| Boost.Beast 1.81 | Chosen. Three requests of 200 MiB (chunked, gzip, request line) grew the peak memory by 0, 1 and 0 MiB |

The token and the route's size limit are checked between the header and the body. Blocking handlers run in
pools by route, so slow queries cannot take the kill switch's threads. cpp-httplib stays as the client, where
it reads only our own nodes' responses and provides TLS.

A limit on connections would let idle ones lock out health checks. Only connections without a token are
counted, and a new one evicts the oldest.

### Throttling

Locking an address out after wrong tokens would let one stale script disable the kill switch on its host.
Delaying only the wrong answers is no throttle, because a guesser need not wait for them. So after 10 failures
every check from that address waits 250 ms, and at most 16 wait: 64 guesses a second, and the right token works.

## The kill switch

| Fault at the first admin node | Before | After |
|---|---|---|
| Cut off from the sequencer | 8 s | 0.3 s |
| Every sync takes 100 s | 30 s | 0.1 s |

These are single runs on a busy machine. The client moves on when a node fails its health probe. A node can
be wrong about its health, so a kill also goes to the next node after 400 ms, with the same request id.

Sending every slow request twice would have made the probes unnecessary. It was not built, because it doubles
large queries and imports, and fills the audit record with duplicates of every unconfirmed control.

## The audit record

The peer used to copy from the local file, so a failed disk also kept an outcome from the peer. Now a process's
lines stay in memory until synced, and two threads write them to the disk and to a peer independently. Callers
wait with a timeout. Putting the record in the sequencer's log was rejected: refusals and attempts made while
the sequencer is down must be recorded too.

An action that outlasted its request stayed `unknown` for good. The node now appends the late reply.

| Order by | Problem |
|---|---|
| Wall time | After a jump of 5 h, a new kill sorted before the newest 100 rows |
| Stream sequence | Refusals have none |
| A Lamport counter | A node that is cut off from its peers numbers a new kill too low |
| Highest known sequence, then the counter | Chosen |

Version 1 lines are never rewritten, because copies must stay prefixes of each other. They sort first, by time.
