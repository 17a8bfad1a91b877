# instrument_import_lists_one_invalid_row: a refused `instrument import` names only its first invalid row

Status: partly fixed. A row with an existing symbol is listed only once no row is malformed.

Found by: a model tester.

Symptom: Errors in rows 2, 3 and 4 gave one line.

Cause: The reader and the sequencer each stopped at their first error.

Fix: The reader lists every malformed row, also for `cluster init`. Once none is malformed, the sequencer lists every row that it refuses, under rule
version 4.

Test: `test_refused_instrument_import_lists_every_invalid_row`. Its case `both` is expected to fail.

Cost: None. A repeat of the request id names only the first row.
