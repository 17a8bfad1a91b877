# firm_resumes_another_clusters_export: A firm's operator resumed another cluster's trade export

Status: fixed

Found by: a model tester.

Symptom: `--resume` exited with 0, and the file had both clusters' rows. The fix for a moved account caused it.

Cause: An unknown account counted as one that has left the firm, and then nothing checked the file.

Fix: That case requires the checkpoint, whose position the cluster verifies.

Test: `test_firm_cannot_resume_another_clusters_export`.

Cost: Without the checkpoint, that export has to start a new file.
