# applied_withdrawal_reported_as_refused: An applied withdrawal exited with 1

Status: fixed

Found by: a model tester.

Symptom: After a lost reply and a reset of the operator's token, the command and the audit record said `refused`, but
the balance had fallen.

Cause: The attempt was sent again. The sequencer refuses a revoked token before it looks up the id, and the admin node
took that unstored refusal for the outcome.

Fix: After an earlier transmission, that refusal is `outcome_unknown`, and `OutcomeResolver` records the stored outcome.
It also no longer replaces the reply to a committed request, or reaches another operator's attempt with the same id.

Test: `test_revocation_after_a_lost_reply_does_not_refuse_an_applied_action`.

Cost: If the action never applied, its row stays `unknown` until the id is repeated.
