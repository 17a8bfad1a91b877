# replicas-3: An empty group's markers marked the restored logs as damaged

Status: fixed

Found by: a model tester.

Symptom: Replicas that had formed an empty group on an unmounted volume stayed `blocked` after their directories
returned.

Cause: The views and indexes in a marker of another history were compared with the directory's.

Fix: The high half of `log_id` names the directory, and a marker of another directory is ignored.

Test: `MarkerTest.MarkersOfAnEmptyGroupWithLaterViewsDoNotDamageTheRealLogs` failed without the fix.

Cost: A replaced disk that returns counts as an old disk after a power loss, which the failure model allows.
