# runbook-8: an export could not resume once retention had removed its last row

Status: fixed.

Found by: a model tester.

Symptom: `trades export --account-id --resume` exited with 1 if the account's last trade was trimmed, although the file
lacked no trimmed row. Also, an `--after` beyond the stream or above `--through` gave an empty export and exit code 0.

Cause: the last row was the only record of an export's progress. Only `--through` was checked against the stream.

Fix: with `--resume`, `FILE.checkpoint` has the sequence and stream position that were reached after a given last row. It
is used only if the journal no longer has that row. The account's chain could not replace it, because a trimmed
predecessor may be a day's reset or a trade. Both invalid ranges are errors.

A file without a checkpoint, such as one from 22a83c2, still needs its last row once. As for `--position`, a checkpoint of
an earlier generation is checked by its sequence only, because the history ids of those generations are not kept.

Test: `test_account_export_resumes_after_retention`, and
`test_export_refuses_an_inverted_range_and_a_start_beyond_the_stream`. `test_export_spans_pages_and_both_formats_agree`
expected the empty export; it now expects that at the newest sequence, and the error one above it.

Cost: a second file, with one synced write at an export's end, and at most one a second while it reads without new rows.
