# archives-4: the runbook's reinstatement expired the ids of old lost actions

Status: fixed, in the manual.

Found by: a model tester.

Symptom: After a new generation from an old backup, lost actions with ids over 30 days old got `request_id_expired` if
they followed a lost withdrawal.

Cause: Step 6.3 reinstated the withdrawal's account with a generated id, whose date then counts as the current one.

Fix: Every new id of that step is undated. A first fix missed the id of a new password (totals-3). The refusal itself is documented, and changes nothing.

The same tester read that several unaudited actions in a journal's tail get one warning. The warning now says so.

Test: `test_runbook_repeats_actions_whose_dated_ids_are_old` fails with the earlier step.

Cost: None.
