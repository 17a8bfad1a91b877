# import_shifts_grouped_amount_into_firm: an import read `1001,2,500,north` as a balance of 2 in the firm 500

Status: fixed

Found by: a model tester.

Symptom: It also created the login NORTH, and exited with 0.

Cause: Any later word counted as proof that no number was split.

Fix: A word counts only if the previous column could not hold it.

Test: `test_ambiguous_firm_cells_are_refused`.

Cost: A firm whose name has three digits needs quotation marks after a small balance.
