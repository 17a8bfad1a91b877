# instrument_import_lists_one_invalid_row: a refused `instrument import` names only its first invalid row

Status: partly fixed

Found by: a model tester.

Symptom: Errors in rows 2, 3 and 4 gave one line.

Cause: The reader and the sequencer each stopped at their first error.

Fix: The reader lists every malformed row, also for `cluster init`. Open: a row that only the sequencer can refuse, such as a listed symbol, is named
once the others are valid, and one at a time.

Test: `test_refused_instrument_import_lists_every_invalid_row`, whose case `listed` is an expected failure.

Cost: None.
