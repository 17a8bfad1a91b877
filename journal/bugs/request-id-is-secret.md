# request-id-is-secret: The repeat of a request id returns its password or token

Status: fixed. For an action that 0.4.0 applied, the fix starts with rule version 4; until then a node of 0.4.0 would return the secret anyway.

Found by: the project's records.

Symptom: Any operator who may issue the action and knows the id gets the secret, for as long as the id is kept.

Cause: The secret is derived from the id, so that a retry can return it. The stored outcome has neither an operator nor
a time.

Fix: The admin node first stores a claim with the hash of the caller's token, as the outcome of a second key. A repeat whose claim conflicts
gets the outcome with a null secret. So does a repeat in a later generation, because a recovery from the trade journal keeps no claim.
An action that 0.4.0 applied has no claim either, and its first repeat used to make one. The sequencer now stores the stream's last sequence with a claim, and a claim
covers only an action that follows it.

Test: `test_repeat_returns_no_secret_whose_first_caller_is_unknown`, on a cluster that 0.4.0 wrote, `test_only_the_first_callers_repeat_returns_a_secret`, and `test_every_action_keeps_its_outcome_for_another_operator_node_and_generation`.

Cost: One more commit and stored id for each such action. After the activation, nobody gets the secret of an action that 0.4.0 applied; reset it instead. The holders of
`admin_token` count as one caller. The promise that a repeat gets the original password now holds only for the first caller's token, in that generation.
