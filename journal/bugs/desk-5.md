# desk-5: an import silently dropped the data rows above the header

Status: fixed

Found by: a model tester.

Symptom: An instruments file that was sorted together with its header imported 1 of 4 rows, with exit code 0.

Cause: Every row before the header was skipped as a title.

Fix: A row above the header that has several cells, and a number in a required column, is refused unless it
starts with `#`.

Test: `ReferenceCsvTest.RefusesDataAboveTheHeaderAndSkipsTitles`; it fails on 22a83c2.

Cost: A title such as `Year,2024` now needs the `#`.
