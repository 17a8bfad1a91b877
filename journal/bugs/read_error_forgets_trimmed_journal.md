# A failed read at the start made the sequencer forget what it had trimmed

Status: fixed.

Found by: the simulator's fault `group_read_failure`.

Symptom: After all three replicas had started with failing reads, they took trimmed files for missing ones, and recorded
them as lost. With a replica on an old disk, the leader stayed unhealthy for good.

Cause: An unreadable `trades.progress` counted as absent, and the next save overwrote it.

Fix: The catalog reads its records again every 100 ms, and merges them. It overwrites them only to trim, or after a
minute of errors.

Test: `TradeJournalTest.ReadErrorsAtEveryStartDoNotTurnTrimmedEventsIntoLostOnes`.

Cost: Errors that last over a minute on all three replicas still have the old effect.
