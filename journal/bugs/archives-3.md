# archives-3: a new generation dropped request ids beyond 8 million chosen ones

Status: fixed, within the limit of [K16](K16.md).

Found by: a model tester of K16's fix, with an edited genesis.

Symptom: A kill that only the trade journal and the audit record had applied again when it was repeated.

Cause: Ids from the journal's tail did not use the dated table when that of chosen ids was full.

Fix: They select their table as the sequencer's do.

Test: `JournalTailTest.KeepsAnIdBeyondTheChosenCapacity` fails without the fix.

Cost: None.
