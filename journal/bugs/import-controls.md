# import-controls: an import dropped `killed`, `restricted_symbols` and `halted`

Status: fixed

Found by: a model tester.

Symptom: The import exited with 0, and the account or instrument traded.

Cause: An unknown text column was ignored silently.

Fix: `halted` applies. A row that sets one of the account's controls is refused, because a batch cannot hold them. Every
other ignored column is named, by each command that reads a CSV file. `cluster init` also refuses a file without a row.

Test: `test_import_applies_halted_refuses_other_controls_and_names_unknown_columns` in
tests/cluster/test_partial_results.py.

Cost: None.
