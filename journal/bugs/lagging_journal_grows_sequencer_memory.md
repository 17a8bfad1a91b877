# A lagging trade journal grew the sequencer's memory without back-pressure or an alert

Status: partly fixed. The backlog is bounded, but the tester's limit on memory is still missed.

Found by: a model tester.

Symptom: On disks with 70% of the needed rate, each replica grew by 4 MB/s, and no order was refused.

Cause: Memory keeps every unsynced event, and only the log's ring refused input. The only limit, 2 GB by default, paused
all commands, including kills.

Fix: The backlog grows for 15 s, and then keeps its size: the leader takes trades only as the journal syncs
(`JournalBacklog`), and still takes controls. It resigns instead if both backups keep up. `KestrelDiskBehind` covers the
journal's lag.

Test: `JournalBacklogTest.*`, `TradeJournalTest.JournalThatStaysBehindIsBackloggedUntilItAdvances`,
`DiskFaultTest.BackloggedLeaderResignsOnlyIfNoBackupIsBehind`, and a case of `alert_cases.yml`.

Cost: Trades wait at the engines while the journal is slower than the load.

Measured: In the tester's case the leader's backlog stops at about 2.05 million events after 45 s. The tester's limit of
50 MB of growth from second 60 to 100 is still missed, with 95 MB. About 55 MB of that is one step near second 60, when
the first scrub starts; that cause is not confirmed. A first checkpoint adds 20 MB, also on fast disks. In a run of 190
s on a busy host, the replicas ended at 301 to 347 MB, against 224 MB on fast disks.
