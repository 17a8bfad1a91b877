# unordered-cells-and-bindings: a delayed action undid an import's unchanged cell, a binding or an unbinding

Status: fixed

Found by: a model tester.

Symptom: `account set-balance 1 9000000` waited for an admin node. A later import confirmed the current balance of 1,000,000, and the first
command then applied. Likewise, a `login bind` that waited in a paused admin node returned an account that a later `login unbind` had removed, and the reverse.

Cause: An import recorded the issue time only of the cells that it changed. A binding had no issue time, because none could be removed before 0.4.0.

Fix: An import records each cell that has a value. Each pair of a login and an account is a setting, so
concurrent bindings of different accounts still both apply.

Test: `test_import_and_single_actions_do_not_undo_each_other`, `test_delayed_binding_does_not_undo_a_later_unbinding` and
`test_delayed_unbinding_does_not_undo_a_later_binding` in tests/cluster/test_bulk_changes.py.

Cost: An update of over 16,384 cells supersedes every earlier action in flight, also if it changes nothing.
