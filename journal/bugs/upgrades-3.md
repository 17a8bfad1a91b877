# upgrades-3: a rerun of the day roll granted the balances again in three cases

Status: fixed

Found by: a model tester.

Symptom: An account traded twice its balance within seconds if an operator had completed the first run by day number, if
0.2.0 had served the first run, or if each run had new undated ids, as with the command of 0.1.0.

Cause: The first fix of [K15](K15.md) recorded and checked only starts with a dated id and no day number. A start with a new
undated id is the same request whether a job reruns or a program means another day.

Fix: That of K15: no start without a day number reaches the sequencer, whatever its id.

Test: `test_roll_without_day_numbers_changes_nothing` in tests/cluster/test_request_ids.py, with new undated ids.
