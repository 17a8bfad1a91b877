# export_drops_cancel_on_disconnect: an export and import turned off a login's cancel on disconnect

Status: fixed

Found by: a model tester.

Symptom: If an account's logins differed in it, the cell was empty, and each new login got `false`.

Cause: The file had one flag for a row.

Fix: The cell has one flag for each login if they differ.

Test: `test_export_carries_each_logins_cancel_on_disconnect`.

Cost: 0.4.0 refuses such a cell.
