# commands-1: the list of voided executions omitted some that the log had

Status: fixed

Found by: a model tester.

Symptom: `new-generation` listed 5 of 55 voided matches, although the engine's log was intact from its start.

Cause: The replay began at the newest checkpoint, but the log is kept from an older one.

Fix: It begins at the oldest checkpoint, or at the empty state, from which the log reaches the same end.

Test: `test_voided_executions_include_those_before_the_newest_checkpoint` in tests/cluster/test_recovery_inputs.py,
which fails without the fix.

Cost: The command reads each engine's retained log up to five times.
