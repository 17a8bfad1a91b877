# Snapshot plus replay

## Problem

A login needs a ledger that is exact at the gateway's stream position. At the open the snapshot can
be 480,000 events old, the gateway retains 240,000, and 40,000 accounts can log in at once.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Scan retention for each login | 240,000 events each; 400 million for a gateway's 1,667 accounts (computed) | Does not reach the older half either. Not built. |
| Retain more | 77 MB for each second of staleness (computed) | Only moves the boundary. Not built. |
| Retransmit the whole missing range | 15 MB to each of 24 gateways, which discard 96% (computed) | Not built. |
| Wait for a newer snapshot | Unbounded: staleness lasts as long as the burst | Kept as the fallback. |
| Walk the account's chain | The account's own events only | Chosen. |

The chain also proves the result. A filtered reply needs no completeness header: the walker accepts
only the event that the previous one names. A lost, repeated or reordered datagram costs a retry and
cannot change a ledger.

Measured in the unit tests' simulated network, which counts round trips and per-poll budgets but no
processor time: 40,000 loads on two gateways, with snapshots 480,000 events old, took 36 ms at a
100 us round trip and 142 ms at 2 ms. The replicas sent 280,000 events, exactly those beyond
retention. MTU 1,500 and 32,768 gave the same figures.

## Where the walk starts

The first plan started at the grant. That is not enough: resting orders keep trading after the
grant, and reconciliation and rejoin have no grant at all. Recording every account's newest event
would cost each gateway a hash update for every event. A gateway records it for its own partition
only, which the event's `owner` field selects with one comparison.

With no recorded event, a snapshot is exact only if it is at least as new as the gateway's join.
An older one looks the same and may lack trades, so it is discarded.

## Copying an account service

A frozen copy would make the source keep state for each requester. Instead the pages are taken at
different sequences. The receiver replays from the first page's sequence, skips events that a ledger
already has, and answers nothing until it passes the last page's. The copy runs beside the ordinary
replay and the first to finish wins, so two services with empty disks do not wait for each other.

## What was wrong at first

- The first loader asked for a newer snapshot only when replicas *refused* history. With the replies
  lost instead, it retried for ever although the account service had caught up. A test found it; a
  ledger's walk now ends after 12 attempts without progress.
- Applying a report at the account service looked too cheap to tune. It took 56 to 61 ns with 40,000
  skewed accounts and 128 to 200 ns with 400,000. Prefetching the ledgers of 64 events first gave
  26 to 35 ns and 64 to 97 ns (`stream_benchmark`, three alternating runs on a busy 32-core EPYC).
