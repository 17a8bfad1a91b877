# A promotion loses trades that the standby's log has, and states no loss

Status: fixed

Found by: a model tester.

Symptom: With one corrupt block in a closed journal file after the newest checkpoint, the promotion named no loss, and `trades export` failed.

Cause: The statement counted the log's events as present, but the promotion linked the corrupt file without them.

Fix: A file that lacks an event of the log is rewritten, and the statement comes from reading the staged journal. See [the
design](../verified-promotion.md).

Test: `test_promotion_keeps_or_states_or_refuses_after_damage_to_any_file`.

Cost: None.
