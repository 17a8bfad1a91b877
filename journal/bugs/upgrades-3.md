# upgrades-3: a rerun of the day roll granted the balances again in three cases

Status: partly fixed

Found by: a model tester.

Symptom: An account traded twice its balance within seconds if an operator had completed the first run by day number, if
0.2.0 had served the first run, or if each run had new undated ids, as with the command of 0.1.0.

Cause: The fix of [K15](K15.md) recorded and checked only starts with a dated id and no day number.

Fix: A start by day number is recorded too.

Open: A start with a new undated id is the same request whether a job reruns or a program means another day, as the audits
do. Recording such starts was tried: it refused the scheduled roll that followed one, and still passed that rerun. The state
of 0.2.0 has no time of its last start, and its logs must replay unchanged. `--day-number` avoids both cases.

Test: `test_roll_that_an_operator_completed_is_not_repeated` in tests/cluster/test_request_ids.py, which fails without the
fix. `test_repeated_roll_with_new_undated_ids_is_refused` is expected to fail.

Cost: Within 13 hours of a start by number and a trade, a roll without day numbers leaves the market closed.
