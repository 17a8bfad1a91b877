# The stream across failovers and restores

## Problem

An earlier study traced long outages after a sequencer crash to three causes in the stream:

| Cause | Evidence |
|---|---|
| A new leader skipped what its predecessor had not published | Every gap over 400,000 events caused refusals. Republishing cut recovery from 219-1,205 ms to 7-79 ms |
| At a lag of 720,000 every gateway rejoined and reloaded every account | 1.1 s and 150,000 refusals. Never rejoining was worse: 228,000 to 853,000 refusals |
| Logins fed on themselves | Account services pulled 65,536 events a round trip, chains left the replicas' memory, and a stalled walk lost its progress |

Separately, a deposed leader's heartbeats let a gateway approve orders for 2.2 to 3.4 s after a missed event, and a
ledger checkpoint or an export could continue in a restored history.

## Decisions

**A new leader asks.** Periodic reports of each gateway's sequence would be up to 50 ms old, or cost its order thread
hundreds of sends a second. One round trip at takeover is exact. A subscriber reports the highest sequence that it has
received, not applied, so one slow gateway does not make the leader repeat events for all.

**Backups push to the account services.** The study's switch pushed from the leader, which triples its bytes. Each service
selects a backup, and fetches what the leader announced 10 ms earlier and the push has not brought.

**A long replay walks twice.** Folding trade reports into sums would need no memory, but would be a second definition of
`apply_event`. A load instead keeps 524,288 events, remembers where it dropped newer ones, and walks those again.

**The leader's lease is one `leader_timeout`.** With four, the time at which a leader resigns, approvals lasted 2.15 s
after the missed event. With one they ended after 0.93 s, inside the 1 s `silence_timeout` of that profile.

**Positions are checked out of band.** MoldUDP64 has no room for a history id, and an event for each new history would
make sequences depend on elections. A subscriber presents the newest position that a replica has confirmed. That trails
its applied sequence by up to 50 ms, so after silence it also requires that the leader has reached the applied sequence.
An export file needs no stored position: its last row has a time in nanoseconds and a match number.

**A cursor counts generations from the oldest kept one.** The first version used the generation itself. The simulator,
which starts in generations without predecessors, then asked for history that never existed, as an upgraded client would have.

## What failed

- Applying every large packet in steps let an order pass a restriction that had already arrived. The simulator found it
  in seed 586. Only packets of trade reports are applied in steps now: a late report only overstates exposure.
- Publishing from memory alone lost events when one poll applied more than the memory held, which opened a gap at every
  gateway of the large simulated topology. The publisher now also runs during a long apply.
- Letting any packet end a silence, so that a restored sequencer is probed, broke the simulator's rule that a delayed packet
  ends none. The periodic subscription finds that case instead.

## Capacity before these changes

`sequencer_benchmark`, three runs at MTU 32,768 on a 32-core AMD EPYC virtual machine, with 12 million reports/s offered:

| | Median | Range |
|---|---|---|
| Reports/s | 9.2 million | 6.1 to 10.5 million |
| Leader's event loop, CPU ns a report | 93 | 85 to 141 |
| Busier backup's event loop | 78 | 68 to 120 |
| Account service | 47 | 42 to 50 |

The failover times and this capacity were not measured again with these changes.

## Resulting rules

The leader publishes while a backup has confirmed it within `leader_timeout`, so a deposed leader
sends no heartbeat. A new leader asks its subscribers what they have, waits up to 2 ms, and
publishes from the lowest answer.

A subscriber delivers events once and in order. It buffers up to 524,288 events after a gap, and requests the gap
at once: from the backup that answered last, then the other backup, then the leader. Replicas serve gaps first, then
logins, then bulk requests. Their memory holds 16 x `retention_event_count` events; another thread reads older ones.

The chain may have any length. If the walk stalls, the gateway requests a newer snapshot and keeps
what it has walked. A load never gives up; the account's orders are held or refused until it ends.
Background reconciliation is the same load, but never queries the sequencer.

A client's missed executions are replayed in pages of up to 512, from the chain or the journal's
account index. Their number has no limit, and they may be in an earlier generation.
