# upgrade-edit-order: The upgrade steps had `cluster.toml` edited before the old executable stopped the nodes

Status: fixed

Found by: a model tester.

Symptom: With `version = 2` set first, `cluster down` of 0.1.0 could not read the file.

Cause: The changelog listed the edits as its first step.

Fix: The edits follow the stop.

Test: None; it is a fault of the manual.

Cost: None.
