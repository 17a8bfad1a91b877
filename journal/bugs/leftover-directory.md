# leftover-directory: Files from a start without the data directory hid a later loss

Status: fixed

Found by: a model tester.

Symptom: Two replicas had once started on empty mount points. When they did so again, the group elected a third replica
that lacked 20 acked orders, and stayed `failed` after the directories returned.

Cause: The fix of [replicas-3](replicas-3.md) ignored another directory's marker whenever a state file existed. The
leftover file's old `voter_view` then passed the restart rule.

Fix: A directory that is recorded as damaged takes the views from the marker, as an empty one does.

Test: `MarkerTest.FilesOfAnEarlierStartWithoutDirectoriesDoNotHideALaterLoss` failed without the fix.

Cost: None.
