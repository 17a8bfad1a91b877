# markers-4: the sequence that `restore` printed was refused as void

Status: fixed

Found by: a model tester.

Symptom: After a restore of a backup from before its generation's first event, `trades export --after` refused the
printed sequence, and a cursor of that generation got HistoryUnavailable.

Cause: The fix of restores-2 took every generation without events for a skipped one. The genesis did not distinguish
them.

Fix: The genesis lists the generations without events from which it derives. One that an earlier release ended is not
listed, and still counts as skipped: no file has that information.

Test: `test_restored_generation_without_events_is_not_abandoned` in tests/cluster/test_abandoned_generation.py.

Cost: One byte of the genesis for each such generation. The count uses two bytes of format version 5 that were 0.
