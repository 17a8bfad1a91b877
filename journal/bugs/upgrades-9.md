# upgrades-9: a refused export named a void sequence, and left a file that blocked the next one

Status: fixed

Found by: a model tester of the operator's tools.

Symptom: After retention had removed a generation, `--after` refused the sequence that the error named. The corrected
command also failed, because its output file existed.

Cause: The error gave the end of the removed file's range. The file is created before the first request.

Fix: The error gives the generation's last sequence, and an empty output file counts as absent.

Test: `test_export_continues_after_the_sequence_that_its_refusal_names` fails without the fix.

Cost: None.
