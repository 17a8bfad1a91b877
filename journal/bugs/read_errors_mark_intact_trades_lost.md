# Three seconds of read errors made all sequencer replicas overwrite intact trades

Status: fixed.

Found by: a model tester.

Symptom: After the errors had ended, every replica's journal had lost the sequences 1 to 35,529.

Cause: A rebuild of the open file saw zeros for the unreadable sectors. Both peers refused the events for the same
reason, so the builder recorded a hole, and wrote the next events over the old blocks. A rebuilt closed file with a hole
replaced the original likewise. A failed open of the closed file also counted as its absence.

Fix: The builder leaves no hole where its own read has failed. It reads again every 250 ms while no peer supplies the
events, and keeps later events in memory meanwhile.

Test: `TradeJournalTest.ReadErrorsOnEveryDiskDuringAQueryOrAStartLoseNoEvent` and
`NoFailedCallOfAStartOnEveryDiskLosesAnEvent`.

Cost: A permanently bad sector whose events no peer has keeps the replica `recovering`, and logs its file, until the
operator replaces that by a readable copy.
