# repeat_after_delisting_is_refused: The repeat of a restriction was refused after a delisting

Status: fixed

Found by: a model tester.

Symptom: `account restrict` and `account cancel-orders --symbol` got `request_id_conflict` for their own id.

Cause: The hash covers the instrument's id, and the repeat tried only the symbol's current one.

Fix: It tries each instrument that has had the symbol.

Test: `test_every_action_keeps_its_outcome_for_another_operator_node_and_generation`.

Cost: None.
