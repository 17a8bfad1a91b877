# upgrades-11: after the upgrade, the repeat of an applied import could exit with 1

Status: fixed

Found by: a model tester of the operator's tools.

Symptom: 0.2.0 applied an ambiguous row and exited with 2. The repeat after the upgrade got `invalid_argument`, although
the account existed.

Cause: The stricter CSV rule refuses the file before its request id is looked up.

Fix: Only an upgrade step: finish retrying every import first. An id's outcome is matched by a hash of the parsed rows,
so answering it would need the old parser.

Test: None; only the manual changed.

Cost: None.
