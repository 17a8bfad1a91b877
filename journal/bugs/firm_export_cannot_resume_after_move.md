# firm_export_cannot_resume_after_move: A firm's trade export could not resume after a move

Status: fixed

Found by: a model tester.

Symptom: Once the last row's account had left the firm, `--resume` reported a restore, for good.

Cause: The row was looked up with the firm's filter.

Fix: The lookup has no filter. A firm's operator cannot see that row, so it continues if the account is not its firm's,
from the checkpoint's position.

Test: `test_firms_export_resumes_after_the_last_rows_account_has_left`.

Cost: In that case a firm's operator needs the checkpoint file; see
[the first fix's fault](firm_resumes_another_clusters_export.md).
