# A distant standby

## Problem

The loss of the site lost everything since the last backup, and a restore reopened the market with accounts live that had been killed since. The targets were at most 1 s of
trades lost at 3M orders/s, trading within 60 s of one command, no cost to an order, and no confirmed kill, limit or withdrawal lost.

## What to copy

Only the chosen option was built; the others were judged on paper.

| Option | For | Against |
|---|---|---|
| Repeat `cluster backup` | No new code | It reads the whole journal each time |
| Mirror one replica's files | No replay | Segments differ between replicas, and their tails may be uncommitted, so each failover starts again |
| A fourth, non-voting replica | Reuses replication | The leader sends to it from the order path's thread, and UDP windows are tuned for one site |
| Follow the stream as a subscriber | Exists | Events have neither command boundaries nor request ids, and take 29 bytes a report instead of 18 |
| **Pull committed entries from any replica's files, and apply them** | Indexes and checksums are equal on all replicas, so the source has no state. The result is a backup directory, which a restore reads | A second implementation of checkpoint and journal upkeep, in 300 lines |
| The same, with the engines' logs | Could list voided executions | Six times the bytes, for a list that is still incomplete: no asynchronous copy knows its missing tail |

An engine's match numbers are consecutive and the sequencer counts them, so the boundary at each engine is exact without its log.

The source never keeps a segment for the standby. If the next entry is trimmed, the standby takes a checkpoint, then the journal's events before it, and only then stores the
checkpoint. Its directory is therefore fit for a promotion at every moment, and a slow link costs the cluster nothing.

## Which actions wait

A list of "restricting" actions would have to classify every import, band and mode change, and each later action. So every action waits. Without the standby:

| Answer to an applied action | Problem |
|---|---|
| 200 with a warning | Exit code 0 for a kill that a promotion would undo |
| 4xx | It means that nothing changed |
| 5xx | Clients retry until their timeout, and a new login's password is never shown |
| **202, `not_copied`, with the result; exit code 2** | A client that accepts every 2xx takes it as confirmed. So a withdrawal gets 504 instead |

A withdrawal's refusal is 503 and not 409, because it can be the repeat of one that was applied.

## Fencing

A third location at which every node claims its generation would stop an old site that restarts in isolation, but its outage would then stop every restart. The operator
states the fence instead. The promoted standby is the witness: each node asks it once a second, and a gateway before its first client. A site that cannot reach it confirms no action.

## Promotion time

A restore reads every event twice, and copies the journal for each local replica: hours for a day at 3M orders/s. A promotion links the closed files unread, for one replica. The
others copy them while the group runs, and the scrub verifies them.

## Measurements

`tests/cluster/measure_standby.py --rate 3e6 --duration 15 --standby-cpus 26-31 --profile pinned --transport shm --client-transport shm`, with the optimized build on 32 vCPUs. The round trip is
40 ms, through a link in user space that carried about 40 MB/s on one connection; the log is 24 MB/s. The standby and the link shared the cluster's background CPUs. Each cell lists three runs.

| Design | Trades lost, s | Median lag, s | Command to resumed market, s | To healthy replicas, s |
|---|---|---|---|---|
| Fetch, then apply | 2.7, 1.6, 1.4 | 2.1, 1.4, 1.1 | 3.5, 2.6, 2.8 | 12.6, 13.8, 14.3 |
| Fetch while applying; the quick build, with 9 to 54 s of steal time a run | 2.9, 0.4, 1.1 | 1.5, 0.6, 1.3 | 4.3, 4.8, 3.8 | 12.5, 17.4, 13.4 |

The wrong guess was that the two steps together would fit: the transfer takes 60% of the time, and applying takes about 220 ns of CPU a report, or 30%, before its syncs. At up to 700,000 orders/s
that design lost about 0.1 s. The standby now requests the next entries before it applies the last.

That still misses 1 s in two of three runs, and the builds and hosts differ, so its own gain is not shown. Applying and syncing took 7.0, 4.9 and 5.7 s of 15, so the limit is the fetch: the replica's
read, or the link on its shared CPUs. They were not timed apart. The first trade followed the command by 4.4, 5.0 and 4.0 s.

Accept p99 in alternating runs was 80, 45 and 39 µs without a standby, and 35, 34 and 31 µs with one. The host's steal time fell throughout, so this shows no cost above the noise, and no gain.

## Checks

Three in ten simulator runs have a standby, with lost replies, crashes, a full disk, and power losses between any two disk operations. After each power loss, its disk must replay to every sequence that
it has reported, with the committed events. The mutants `standby_confirms_before_sync` and `standby_skips_journal_backfill` are caught.
