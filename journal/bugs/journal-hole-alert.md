# journal-hole-alert: a replica that was down while its peers trimmed reported corruption on a healthy disk

Status: fixed.

Found by: a model that reviewed the fix of records-14.

Symptom: the replica recorded the trimmed range as lost. Its scrub then counted a read error and rebuilt the file before
that range in every pass, so `KestrelStorageCorruption` fired again after each restart. 22a83c2 adopted the trimming.

Cause: since records-14, a replica with any older file made a hole of what its peers had trimmed, and the scrub took
every hole for damage.

Fix: a replica adopts the trimming if its own limit would have removed that file too. The scrub reads past a known hole,
and asks the peers for it only in the passes 1, 2, 4, 8 and so on.

Test: `TradeJournalTest.ReplicaThatWasDownWhileItsPeersTrimmedHasNoHole`,
`ReplicaWithAHigherLimitKeepsItsFilesAndItsHoleIsNoDamage` and `ScrubFillsAHoleOnceAPeerHasItsEvents`. Without the fix,
they count read errors.

Cost: none.
