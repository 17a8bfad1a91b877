# A lagging trade journal grew the sequencer's memory without back-pressure or an alert

Status: fixed

Found by: a model tester.

Symptom: On disks with 70% of the needed rate, each replica grew by 4 MB/s, and no order was refused.

Cause: Memory keeps every unsynced event, and only the log's ring refused input. The only limit, 2 GB by default, paused
all commands, including kills.

Fix: The backlog grows for 15 s, and then keeps its size: the leader takes trades only as the journal syncs
(`JournalBacklog`), and still takes controls. It resigns instead if both backups keep up. `KestrelDiskBehind` covers the
journal's lag.

A step of 46 MB remained near second 60, also on fast disks. A profile of the page faults showed the first scrub: a reader of the open journal file
loaded all of it to find its blocks. It now reads 1 MiB at a time.

Test: `JournalFileTest.ScanOfAnOpenFileFindsEveryBlockInBoundedMemory`, `JournalBacklogTest.*`, `TradeJournalTest.JournalThatStaysBehindIsBackloggedUntilItAdvances`,
`DiskFaultTest.BackloggedLeaderResignsOnlyIfNoBackupIsBehind`, and a case of `alert_cases.yml`.

Cost: Trades wait at the engines while the journal is slower than the load.

Measured: The tester's limit is 50 MB of growth from second 60 to 100. It was 69 MB before the second fix, and is 25 MB, which is the first checkpoint. The journal
has become smaller, so the tester's 4.5 MB/s no longer delays it. At 1.4 MB/s the backlog stays at 2.1 to 2.4 million events, and the growth is 23 MB. One run each.
