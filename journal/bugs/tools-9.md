# tools-9: `new-generation` reported a deposed leader's uncommitted events as surviving

Status: fixed.

Found by: a model tester.

Symptom: The surviving sequence covered confirmed actions that were lost, so the runbook had none of them repeated.

Cause: The whole log was replayed, although one replica's last entries may have been replaced in the group.

Fix: Unless two replicas' directories are sources, the replay ends with the last entry that the log's commit index or a
trade journal shows to be committed.

Test: `test_lone_leaders_uncommitted_entries_do_not_survive` in tests/cluster/test_generation_sources.py. Without the
fix 100 more events survive.

Cost: A lone source's last entries are voided also if they were committed, when it holds no proof of that.
