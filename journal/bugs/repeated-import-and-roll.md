# repeated-import-and-roll: step 6 of a new generation omitted what an import and a day start need

Status: fixed.

Found by: a model tester, in the code.

Symptom: A lost import could not be repeated from its audit row. After a repeated `day start` without a day number, the
next such start was refused for 12 hours.

Cause: The row has only the file's name and hash, and the 12 hours begin when the sequencer applies the start.

Fix: The step asks for the original file, and for `--day-number` at the next `day start`.

Test: `test_runbook_repeats_an_import_and_a_day_roll` in tests/cluster/test_lost_actions.py.

Cost: None.
