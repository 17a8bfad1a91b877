# upgrades-2: the list of voided executions omitted those that other engine logs had

Status: fixed.

Found by: a model tester.

Symptom: After one engine replica had refilled its disk from a checkpoint, `new-generation` listed 6,500 of 45,000
voided matches. The other two logs had 19,500.

Cause: It replayed only the log with the most recent end, whatever its start.

Fix: It merges the trades of all logs. A log that ends in an earlier view counts only through its commit index, because
a deposed leader's later entries can give the same match numbers to other trades.

Test: `test_voided_executions_include_those_that_only_an_older_log_has` in tests/cluster/test_recovery_inputs.py fails
without the fix. `test_voided_executions_omit_a_deposed_leaders_uncommitted_match` checks the limit.

Cost: The command replays up to three logs for each engine instead of one.
