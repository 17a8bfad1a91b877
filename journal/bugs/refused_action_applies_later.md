# refused_action_applies_later: An action applied after its id was refused with a code

Status: fixed

Found by: a model tester.

Symptom: `operator create` with an unknown firm, and an import with a control that was not in effect, were refused. A
delayed attempt applied once the state had changed.

Cause: The admin node refused them from its own reading, so the sequencer stored nothing.

Fix: Each sends a request that the sequencer refuses and stores, and whose hash covers the arguments. It is also the
last variant of a repeat, which therefore gets the same code.

Test: `test_refusal_by_the_admin_node_outlasts_its_cause`.

Cost: Trying again after such a refusal takes a new id, as after any other.
