# delayed_set_firm_undoes_later_one: A delayed `account set-firm` undid another account's later one

Status: fixed

Found by: a model tester.

Symptom: An account that was bound to the same login meanwhile moved too, although its own firm had been set later.

Cause: Only the named account's time was checked.

Fix: Under rule version 4, every account that would move is checked.

Test: `test_delayed_action_does_not_undo_a_later_creation_or_removal`.

Cost: One more traversal of the linked accounts.
