# orders-4: after a new generation, a killed account's balance was reported as of sequence 0

Status: fixed. The fix of risk-11 had introduced it, and no release had it.

Found by: a model tester of order entry, who reviewed the fixes.

Symptom: Filled was 1,000 at StreamSequence 0.

Cause: A ledger that has had no event since the genesis has no last sequence.

Fix: Its sequence is at least the base of the generation.

Test: `KilledLoginTest.BalanceOfTheGenesisHasTheBaseSequenceOfItsGeneration`; without the fix the sequence was 0.

Cost: None.
