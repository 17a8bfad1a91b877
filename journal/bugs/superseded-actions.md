# superseded-actions: an older action undid a newer one

Status: fixed

Found by: a model tester.

Symptom: After an outage, the console's Reinstate applied after its later Kill. Limits, restrictions and commands did the same.

Cause: Nothing ordered two actions that were both retried or delayed.

Fix: The sequencer refuses an action whose setting a later one has changed; see [the decision](../action-order.md).

Test: tests/cluster/test_action_order.py, `test_reinstatement_during_an_outage_does_not_undo_a_later_kill` in
tests/cluster/test_console.py, and the simulator's mutant `apply_superseded_action`.
