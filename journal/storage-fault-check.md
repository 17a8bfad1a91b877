# An independent check of stalls, compressed logs and upgrades

A model tester that wrote none of this code recorded OUCH clients and a risk desk under the faults below, and checked each record
with its own oracle: acked orders, trades, exposure, ownership, balances and exactly-once reports. Runs took about a minute on four
shared CPUs, with 600 to 800 recorded requests and 5,000 to 150,000 other trade reports a second. Most used segments of 1 MiB or less,
so that the markers grew. Both transports and both durability modes ran. No order or trade was lost, and no approval was wrong.

| Area | Faults |
|---|---|
| Stalls of 1 to 18 s | Crashes of one, two or all replicas; a second crash during recovery; pauses; markers removed while running; a full tmpfs |
| Damage to one replica | A bit, a sector, a misplaced page or a truncation in segments, journal files or a grown marker; an old or empty disk |
| Catch-up | Crashes and stalls of the receiver and its peers during a copy |
| Power loss | All nodes, in `fsync` mode, on a loop device |
| Commands during a stall, or after a crash in one | `backup`, `down`, `new-generation`, a changed `segment_bytes`, a start with 0.3.1 |
| Upgrades | 0.3.1 crashed under load; the same with data of format 1, also with a lagging replica, a lost disk or a lost marker; the trial release, node by node |

## Reports that were no fault

| Report | Cause |
|---|---|
| `superseded` without a later action, twice | One action waited while two sequencer replicas restarted and the third one's disk stalled; the manual said "all". The other was issued just before the first view of 0.4.0. Both refusals are safe, and the manual now lists them |
| Orders above an open-order limit | The oracle took that second refusal for a confirmed limit. The desk now issues a superseded action again |
| A damaged journal file still differed after 45 s | The scrub starts 60 s after each start. It then repaired the file |
| A login was closed after 15 s | The sequencer had stalled for that long in `fsync` mode, and the protocol states the limit |
| Cancel reason `K` for a band | 0.3.1 sent it, before the upgrade |

The injected stall blocks a process's writes and syncs, but not its reads or renames, and it ends with the process. A disk that stays
stalled through a restart was not tested, nor was a marker near its limit of 2 GiB.
