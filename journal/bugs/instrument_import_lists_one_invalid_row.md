# instrument_import_lists_one_invalid_row: a refused `instrument import` names only its first invalid row

Status: fixed

Found by: a model tester.

Symptom: Errors in rows 2, 3 and 4 gave one line.

Cause: The reader and the sequencer each stopped at their first error.

Fix: The reader lists every malformed row, also for `cluster init`. Once none is malformed, the sequencer lists every row that it refuses, under rule
version 4. A file with a malformed row never reaches it, so the admin node then also lists the rows with an existing symbol or an absent engine.

Test: `test_refused_instrument_import_lists_every_invalid_row`.

Cost: A malformed file is read twice. A repeat of the request id names only the first row.
