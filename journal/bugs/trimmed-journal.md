# trimmed-journal: `journal log` printed nothing for an open order

Status: fixed

Found by: a model tester.

Symptom: After a checkpoint had trimmed the order's entry, the command printed nothing and exited with 0.

Cause: Without `--first`, the output started at the oldest retained entry, and did not say so.

Fix: `journal log` and `journal trades` warn that the output is partial, and name its start.

Test: `test_journal_warns_once_its_start_is_trimmed` in
tests/cluster/test_partial_results.py.

Cost: None.
