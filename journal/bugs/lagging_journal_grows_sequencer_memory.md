# A lagging trade journal grew the sequencer's memory without back-pressure or an alert

Status: fixed.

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
