# runbook-10: a commented-out row created an instrument

Status: fixed

Found by: a model tester.

Symptom: The row `#OLD,0.01,5` below the header listed the symbol `#OLD`.

Cause: `#` marks a comment only in and above the header, and is valid in a symbol.

Fix: A file with such a symbol is refused as ambiguous, which also covers a spreadsheet's `#N/A`.

Test: `test_instrument_row_that_could_be_a_comment_is_refused` in tests/cluster/test_cluster_command.py fails without
the fix.

Cost: Such a symbol needs `instrument add`.
