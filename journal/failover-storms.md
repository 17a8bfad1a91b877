# Failovers that feed on themselves

## Problem

On six busy CPUs, one gateway's crash among 15,000 sessions started 11,000 failovers a second, without end
([the bug](bugs/failover-storm.md)). Reading the event loop showed five causes. They were fixed together, so no figure below is that of one alone.

| Loop | Cause | Change |
|---|---|---|
| Heartbeats use up the gateway | 10,000 sessions need 100,000 writes a second, and a crash adds to them | The gateway announces 100 ms more for each 2,000 connections, and the libraries wait three intervals |
| Input starves output | A round read up to 32 connections and admitted 16 logins of up to 256 accounts, but wrote to one socket | Output that has waited 2 ms is written beyond the send budget, up to 64 sockets a flush. A poll admits 16 accounts, and one login a millisecond while output is 10 ms late |
| A waiting login gives up and queues again | It got heartbeats only after its admission, and epoll reports the listener once in a pass over all ready sockets | Heartbeats from the read barrier on. Each full batch also accepts |
| A slow gateway looks dead | A fixed 300 ms, and a fixed 50 ms between rounds of connects | Both double up to 8 times; the delay has jitter, and the timeout halves every 5 s |
| n logins of one account make n(n+1)/2 requests | Each grant makes all others conflict | Four requests of an account are in flight at a gateway |

## Options that lost

| Option | Why not |
|---|---|
| A fixed rate of logins | A rate that is safe on a starved host would take seconds for 10,000 sessions on an idle one. The delay of output measures what the rate should protect |
| Heartbeats from another thread | A gateway whose loop hangs would look alive |
| A longer `silence_timeout` for all | Every client would pay for the few gateways with thousands of sessions |
| One login of an account at a time, at the admission | It blocks the queue behind it, or needs a second queue. A request that waits in `Ownership` equals one that the network delays, which the login rules already cover |

## Cost

A gateway with 10,000 connections that goes silent without closing them is left after 1.8 s instead of 0.3 s. So is, within a factor of 8,
a second silent gateway in the seconds after a first. A crashed process closes its connections, which is noticed at once.

## Measurements

`kestrel bench --gateways 3 --sessions per-account --account-count 40000 --rate 20000 --fault gateway-crash`, on four CPUs of a loaded host.
Before, the first logins had not completed after 50 s in any of three runs. Afterwards they took 3.2, 3.7 and 3.9 s, and the crashed gateway's accounts
traded again after 5.5, 7.9 and 8.7 s, with 323, 1,715 and 1,784 timeouts and no refusal. On 32 cores at 3M orders/s, neither version finished a run within 45 s.

## Logins of many accounts

With broker logins of 250 accounts, 4 gateways and 8 engines on four CPUs, 100,000 accounts logged in within 2.5 s and 300,000 never did (two runs).
Output was not late when the logins passed, because their cost arrives later, as replies: 16,000 accounts of a gateway were in flight, datagrams were dropped,
and clients left after 300 ms of silence and repeated everything elsewhere. The sequencer granted 738,000 epochs in 20 s.

A gateway now admits logins only while fewer than 1,024 accounts await their grant or their fences. It counts the engine with the fewest, so one that is down delays no login.
The 300,000 then took 9.1 s, with 6% repeated. On those four CPUs 999,000 still did not finish in 60 s: beyond 500 sessions, a gateway with an eighth of a CPU misses its heartbeats.
