# One failed read during `new-generation` dropped stored refusals

Status: fixed.

Found by: a model tester.

Symptom: The command printed its usual text, and a refused withdrawal applied at its retry.

Cause: The replay of the log ended silently at the error. A failed read of a checkpoint or of the trade journal also
counted as corruption or as the end.

Fix: `LogScanner` and `read_checksummed_file` return the error. The command records the failed reads of each trade
journal, and refuses that source.

Test: `test_new_generation_is_identical_or_refused_after_each_failed_call`.

Cost: A source with a permanently bad sector must be left out with `--source`, or be replaced by a readable copy.
