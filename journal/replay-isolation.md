# Catch-up and logins must not delay other accounts

## Problem

In `gateway-pause` at 3 million orders/s, one run took 868 ms to recover and refused 214,000 orders at other gateways.
A repeat with the same code took 436 ms and refused none, so the stall itself was not reproduced here. Two causes are
evident in the code. The resumed gateway has to replay about 2.6 million events, of which the replicas hold 960,000 in memory,
and the rest were read through evicted pages on the event loop. On separate machines, such reads blocked a restarted
replica for 3 s.

## Changes

- A disk thread reads and decodes old events, from a snapshot of the journal's layout. `Journal::prefetch_record` was the
  alternative, but it loads 128 MB for one event and leaves decoding on the loop.
- A history request was up to 16,384 dependent cache misses in one poll. It now runs in steps of 512, with its chains
  interleaved.
- A gateway rejoins beyond 720,000 events instead of 4 million.
- In a login storm `perf` put most of a gateway's extra time in the ledger loader and the chain walker, which took
  thousands of loads a poll. Their work now follows the time since the last poll. A fixed small limit would have slowed
  a sleeping gateway, which polls once a millisecond.

Each row is one run of `kestrel bench --profile pinned --rate 3e6 --fault NAME`. The p99 is the accept latency of
accounts that stayed logged in. The transport and the engine changed between the rows too.

| Fault | Code | Recovery, ms | p99, us |
|---|---|---|---|
| `gateway-pause` | Before | 436 | 422 |
| | Background reads and the earlier rejoin | 314 | 304 |
| | All | 312 | 397 |
| `login-storm` | Background reads | 187 | 1,088 |
| | And the earlier rejoin, under `perf` | 145 | 2,099 |
| | All | 130 | 512 |
| `gateway-crash` | All | 21 | 422 |

## 400,000 logins at two gateways

These never finished. Each grant and each cancellation updated three trees of 200,000 entries, the loop stalled, and
clients moved to the other gateway, which multiplied the work. Loads now wait in a FIFO queue and a hash table until the
poll budget admits them. Three runs on a busy machine then finished, one after 149 login timeouts. Session starts and
acquire replies still have no limit for each poll.

## Too little for bulk requesters

A limit of 2,048 events a poll starved the account services when a backup's polls took a millisecond: they ended
2.5 to 10 million events behind. Each committed event now adds credit for them. They still end about 40 ms behind at
10 million reports/s, and I did not find out why. One that reaches the journal on disk at that rate stays there.
