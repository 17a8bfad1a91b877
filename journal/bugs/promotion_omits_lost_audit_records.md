# A promotion silently drops the audit records of confirmed actions

Status: fixed

Found by: a model tester.

Symptom: With half of an audit file cut off, the promoted cluster had ten withdrawals and five audit rows.

Cause: Nothing recorded the audit sizes on which confirmations had relied.

Fix: The standby stores them in `synced-audit-sizes` before it reports them. A shorter or missing file needs `--accept-data-loss`, and the statement
lists each surviving action that has no audit row.

Test: `test_promotion_keeps_or_states_or_refuses_after_damage_to_any_file`.

Cost: A confirmation waits for one more file replacement at the standby, which is two syncs.
