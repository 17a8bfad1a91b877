# operator-12: a journal that 0.1.0 had trimmed became a permanent hole

Status: fixed.

Found by: a model tester of the operator's tools.

Symptom: after an upgrade with a retention of 0, the trimmed events counted as lost, every backup failed, and plain
logins hung.

Cause: format version 1 did not record its trimming, and `JournalCatalog` inferred it only if a retention limit was set.

Fix: without a limit, a replica first copies what its peers have before its oldest version 1 file, and counts the rest
as trimmed. `JournalCatalog::load_progress` gives tools the inferred trimming of an unconverted directory. The hang is
stream-5.

Test: `TradeJournalTest.PrefixThatEveryVersion1JournalLacksCountsAsTrimmed`. Without the fix, the prefix counts as lost.

Cost: none.
