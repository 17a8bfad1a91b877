# Replicas keep their CPUs after a failover

## Problem

In `fleet`, a sequencer's backups share two CPUs with eight engine backups, so a new leader has a fifth of one. On a quiet host that is enough. With 4% of
every CPU taken in slices of 1 to 20 ms, a crash and a pause each ended in `stream_gap` refusals ([peak-1](bugs/peak-1.md)).

## What was tried

Commit e12d277b moves each event loop with its role: the leader to replica 0's CPU, its successor to replica 1's, and a replica that catches up to the
background CPUs. These runs are at 3M orders/s in `fleet`, with the 4% and at most 0.2% of steal. The first four alternated, on one build.

| Fault | Replicas move | Refused | Outage, ms | Healthy, s |
|---|---|---|---|---|
| `sequencer-crash` | Yes | Over a million | | Not within 28 |
| | No | 0 | 241 | 3 |
| | Yes | 1,075 | 361 | 16 |
| | No | 0 | 56 | 3 |
| `sequencer-pause` | Yes | 0 | 133 | 2 |
| `engine-crash` | Yes | No report | | Over 25; it fell a million entries behind |

Without the 4%, moving raised the time until healthy from 3 or 4 s to 5 to 7 s in three of five runs.

## Decision

Reverted. The old leader's CPU is the only reserve that the profile has, and catching up needs it more than leading does: the background CPUs are never idle.
While a replica catches up, the group has no spare voter and the leader sends everything twice, so a short catch-up matters most. Moving only the leader, and
exchanging CPUs only once the group is healthy, were not tried; `prefer_first_replica` already has the second effect.
