# delayed_action_undoes_later_one: A delayed `instrument move` or `operator create` undid a later action

Status: fixed

Found by: a model tester.

Symptom: An instrument returned to its earlier engine, and a revoked operator became an administrator. A delayed
`instrument add` or `instrument import` likewise undid a delisting.

Cause: These actions had no issue time.

Fix: They are ordered as settings. Under rule version 4, a delisting supersedes an earlier addition. `action time` gives
the active rule version, and a command sends these issue times only from version 4, because an admin node of 0.4.0
refuses them.

Test: `test_delayed_action_does_not_undo_a_later_creation_or_removal`.

Cost: One more round trip for each of these commands.
