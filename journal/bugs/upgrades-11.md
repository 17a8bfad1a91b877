# upgrades-11: after the upgrade, the repeat of an applied import could exit with 1

Status: closed, only with data of an earlier release; see CHANGELOG.md.

Result: partly fixed. An upgrade step avoids it.

Found by: a model tester of the operator's tools.

Symptom: 0.2.0 applied an ambiguous row and exited with 2. The repeat after the upgrade got `invalid_argument`, although
the account existed.

Cause: The stricter CSV rule refuses the file before its request id is looked up.

Fix: Only an upgrade step: finish retrying every import first. An id's outcome is matched by a hash of the parsed rows,
so answering it would need the old parser. That parser may run only for an id that has an outcome, or it would apply a
misread file. The lookup of outcomes has no negative reply, so it cannot tell a new id from a slow sequencer without a
change of the node protocol. No import applies twice: the corrected file gets its outcome, or a refusal.

Test: `test_repeat_of_an_applied_import_with_an_ambiguous_row_is_a_duplicate` is the expected failure.

Cost: None.
