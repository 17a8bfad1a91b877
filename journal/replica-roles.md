# Who leads, who responds, and whose clock counts

## Problem

An earlier study of failovers found that the responder changed 90 times a second under CPU contention, that an
election waited 2 to 136 ms for two syncs, and that handovers doubled the timeout. Tests on six machines found
that a leader on a slow link was never replaced, and that one 30 hours behind stamped wrong times. A review
found that a replica with another cluster's directory could answer for its group.

## The view sync

The study proposed to sync an upper bound of the view in advance. We rejected it. Suppose that both backups lose
power while the leader is down. With bounds on their disks, nothing tells whether they had already elected a leader
and committed, so the group must stay blocked. Today it continues. Any evidence is either written before the
election, and ambiguous, or awaited during it.

The sync itself was the larger cost: a new file, `fsync`, a rename and a directory sync. The record fits one
sector, so it is now overwritten in place. Three alternating runs of 300 on a machine with a load average over
100, p50 / p99 in ms:

| Method | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Replace the file | 1.64 / 16.0 | 0.96 / 13.6 | 4.01 / 18.1 |
| Overwrite and `fdatasync` (chosen) | 0.36 / 8.0 | 0.21 / 4.5 | 0.57 / 8.0 |

One sync, on both voters in parallel, remains on the election's path. A torn sector counts as a corrupt file.

## Risk-desk actions

A flag that makes an entry's commit wait for two syncs would stall the trade stream behind every action. Instead the
responder asks the group for a sync and holds only the reply. Engines need none: a group that loses its unsynced
tail continues only by a new generation, which reads the sequencer's logs.

## The responder

It is replaced after 25 ms of lag, above the longest time slice in the study, and a crash hint replaces it at once.
A backup reports whether it can respond, so one that replays is not chosen. Restarting the successor delayed
orders by 166 to 285 ms before, and by 17, 23 and 35 ms after, against 8, 16 and 39 ms for the other backup.

## A slow leader

| Rule | Outcome |
|---|---|
| Hand over when delivery is late for 1 s | Not built: overload or a distant site would rotate the role for no gain |
| Also require a short round trip between the backups | Failed an existing test with all links overloaded, with 327 retransmits against a limit of 40. An idle link of the same speed has a short round trip |
| Also time a 64 KiB train between them, and require four times the leader's rate (chosen) | Passes both |

A slow disk shows as both backups syncing ahead of the leader. In `fsync` mode it no longer delays commits either,
because the leader announces what the two backups have synced. All this was tested in simulation only.

## Clocks

Wall times may not decrease along the log, so one leader whose clock is a day ahead would spoil a day of timestamps.
A leader therefore takes the median of three clocks, and its first entry keeps the previous time, because no backup
has reported yet. With one backup it takes the clock that is nearer to the log.

Idle time is not logged, so a gateway's stamp can be ahead of the log's last entry. Advancing the log clock just past
the deadline after a restart would leave such orders valid. A leader logs its clock every minute, and a restarted
group adds an hour.

## Other histories

The genesis id refuses another cluster's files before anything is written, and history ids catch a copy of the same
cluster. Only the replica with the higher commit index can see a difference, and it cannot tell who is wrong. So it
ignores that peer's votes, and stops itself only if it differs from both peers or from an elected leader.

## Resulting thresholds

An engine's leader applies when it is idle, and stays within 64 KiB of its log's end. The sequencer's leader applies
everything at once.

The responder is the leader's successor. It is replaced when it lags by 25 ms, stops or replays, and returns
after a stable period that doubles each time. The leader responds only if neither backup can.

| Condition | Behavior |
|---|---|
| A datagram is lost or reordered | The backup buffers what follows and names the gap in its ack |
| 2 MiB are in flight to a backup, or less after a loss | The leader stops sending to that backup only |
| The disk is a whole ring behind | The replica appends nothing |
| A backup lags | It gets the live rate plus at most 50 MB/s, or more if commits wait for it |
| A backup needs a trimmed or unreadable entry | It gets a checkpoint. The leader keeps up to 8 GiB of log until it has caught up |

A second election by timeout within 20 timeouts doubles the timeout, up to 32 times. Each stable period halves it.

| A leader gives up its role when | After |
|---|---|
| No backup answers | 4 timeouts |
| It receives no two consecutive acks, and both backups are running | 200 ms, 2 heartbeat intervals and 1 timeout |
| Its log accepts no appends | 500 ms |
| Its link or disk is clearly slower than both backups' | 1 s |
| It loses over three quarters of both backups' acks | Two periods of 500 ms or 20 acks, whichever is longer |
| Replica 0 has kept up, with `prefer_first_replica` | 40 timeouts |

A replica that was too slow takes no handover for 10 s, and for twice as long each further time.
