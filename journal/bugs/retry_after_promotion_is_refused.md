# retry_after_promotion_is_refused: The repeat of a surviving action was refused in the next generation

Status: fixed

Found by: a model tester.

Symptom: If only the trade journal had an action, most repeats got `request_id_conflict`.

Cause: Recovery rebuilt the request's hash from its event, which lacks or changes arguments.

Fix: It takes the key and the hash from the audit row. Only a transfer, and a row without a hash, still use the event.

Test: `test_every_action_keeps_its_outcome_for_another_operator_node_and_generation`.

Cost: None.
