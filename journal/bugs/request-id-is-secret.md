# request-id-is-secret: The repeat of a request id returns its password or token

Status: open

Found by: the project's records.

Symptom: Any operator who may issue the action and knows the id gets the secret, for as long as the id is kept.

Cause: The secret is derived from the id, so that a retry can return it. The stored outcome has neither an operator nor
a time.

Fix: Not attempted. Limiting the repeat needs a larger stored outcome, and ends the documented repeat by another
operator.

Test: `test_another_operators_repeat_does_not_return_a_password`, which is expected to fail.
