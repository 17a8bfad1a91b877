# K17: the audit record could lack an action or its outcome

Status: fixed

Found by: a model tester.

Symptom: An applied deposit stayed `unknown` after its admin node crashed. With both admin disks full, a
confirmed kill had no record even after a clean stop.

Cause: Only the process that had sent an attempt could learn its outcome, and a kill's record was outside the log that
makes the kill durable.

Fix: Every admin node looks up the unknown attempts of all files at the sequencer, and appends their outcomes. A kill's
request carries its row, which stays in the sequencer's state until an admin node has synced it; see
[the decision](../kill-audit-rows.md).

Test: `test_outcome_is_recorded_after_its_admin_node_crashed` and the tests named `test_kill_is_recorded_although_*` in
tests/cluster/test_audit_record.py; the one without any disk fails on 1d88627. The simulator checks each replica's rows,
and catches the mutant `forget_kill_audit_row`.
