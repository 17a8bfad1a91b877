# commands-2: `cluster move` abandoned the only intact copy of an audit line

Status: fixed

Found by: a model tester.

Symptom: An admin node moved while the other's file had a corrupt line. `audit list` then had 2 of 20 rows, and every
backup failed.

Cause: The check of the remaining copy read only each file's end.

Fix: It reads every line. A corrupt one makes that node repair it from its peers, and the move waits 15 s for that or is
refused.

Test: `test_move_repairs_the_audit_copy_that_stays` in tests/cluster/test_recovery_inputs.py, which fails without the
fix.

Cost: The move of an admin node transfers the audit record once more.
