# stream-11: reading the newest trades reported corruption on healthy disks

Status: fixed.

Found by: a model tester of the stream.

Symptom: a follower of one account raised `trade_journal_read_errors_total` and the corruption alert, and the replica
rebuilt its live file.

Cause: one failed read counted as damage, although a read of the tail file can overlap its rewrite on another thread.

Fix: `JournalRepairer` reads the event again with a new reader, for the live file on the writer's thread. Only a second
failure is damage.

Test: `TradeJournalTest.ReadThatOverlapsARewriteOfTheTailIsNoDamage`. Without the fix, it counts a read error.

Cost: one more read before a repair.
