# markers-5: an export's checkpoint did not resume after a restore

Status: fixed

Found by: a model tester.

Symptom: Retention had removed the last row of an account export, and a restore voided only later events of other
accounts. `--resume` exited with 1: "after: 22012 is void".

Cause: The saved sequence was used although it exceeded its generation's end.

Fix: The export continues after the last valid sequence of that generation. A void last row is still an error, and so is
a checkpoint of a skipped generation, which may lack valid trades.

Test: `test_account_export_resumes_after_a_restore_voids_its_checkpoint` in tests/cluster/test_journal_retention.py.

Cost: A resume from a checkpoint takes one more request, and up to 49 if the checkpoint is void.
