# init_ignores_import_columns: `cluster init` dropped the firm, mode and logins of an account file

Status: fixed

Found by: a model tester, who set up a venue from the manual.

Symptom: `cluster init --accounts` exited with 0 and a warning for a file of `account import`. Its accounts were in gross mode and in the
firm `default`, without cancel on disconnect. With `firm_limit`, the error advised renaming that column to an order limit.

Cause: A genesis has none of these settings, and its reader did not know their columns.

Fix: The reader knows them, and refuses a cell that is not empty, as it does for `killed`. The error says to run `account import` after
`cluster init --account-count 0`, which the manual now describes.

Test: `ReferenceCsvTest.RefusesSettingsThatOnlyAnImportApplies`.

Cost: A file that has such a column only as a description, also in a trace of `kestrel bench`, needs `#` before its header.
