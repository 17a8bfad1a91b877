# invalid_import_exhausts_admin_memory: An invalid import of 8 MB took 3 GiB in the admin node

Status: fixed

Found by: a model tester.

Symptom: 4 million invalid rows gave an error of 349 MiB after 12 to 16 s.

Cause: The limit of 400,000 changes was checked after reading, and counted only valid rows.

Fix: The reader stops at row 400,001, valid or not. Below that, a refusal still lists every invalid row.

Test: `test_import_stops_reading_invalid_rows_at_the_limit`. The reported file is now refused after 1.2 s, with a peak
of 108 MiB.

Cost: None.
