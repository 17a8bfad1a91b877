# superseded-in-doubt: An action gets `superseded` although no later one exists

Status: open

Found by: a model tester.

Symptom: An action that was delayed through a fault or a new generation is refused, and has to be issued again.

Cause: Where the action clock cannot order it, the sequencer assumes that a later action exists.

Fix: Not attempted. Applying it could undo a later action. A code of its own would at least give the true reason.

Test: `test_action_without_a_later_one_is_not_superseded` shows the case of a new generation, which is expected to fail.
