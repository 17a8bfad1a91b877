# console_action_changes_token: the console sent a pending action again under the next operator's token

Status: fixed

Found by: a model tester.

Symptom: A firm operator's deposit applied twice, after its answer was lost and the tab was given another token.

Cause: Each attempt read the current token, each firm has its own request ids, and only Sign out stopped the retries.

Fix: `setToken` is the only way to change the token, and it stops every pending action.

Test: `test_pending_action_is_not_repeated_with_the_next_token`.

Cost: An operator whose token is replaced must look up a pending action's outcome in the audit record.
