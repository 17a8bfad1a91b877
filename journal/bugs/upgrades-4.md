# upgrades-4: the copy that the upgrade steps prescribe omitted `genesis.bin`

Status: fixed

Found by: a model tester of the operator's tools.

Symptom: After an upgrade from 0.1.0, that release could not start on the copy.

Cause: The upgrade rewrites the genesis file, and the steps named only the data and state directories.

Fix: The step names the file.

Test: None in the project; only the manual changed. The tester's control run, which copies the file, passed.

Cost: None.
