# commands-7: a backup omitted executions that the engines had yet to deliver

Status: partly fixed

Found by: a model tester.

Symptom: After two sequencer replicas had crashed, or while the engines were cut off, `backup` exited with 0 without
executions that clients had received.

Cause: An engine commits and reports a trade before the sequencer has it, and the backup asked only the sequencer.

Fix: Before its copy, the command waits until the sequencer has confirmed all that each engine's leader had logged. For
an engine without a leader, it compares the copy with that engine's logs on this host. A missing trade fails the backup.
If those logs are too few to tell, it warns: a refusal would leave a cluster that has lost an engine without any backup.

Test: `test_backup_needs_the_trades_that_only_an_engine_has` in tests/cluster/test_recovery_inputs.py, which fails
without the fix. `test_backup_needs_a_match_whose_logs_are_not_on_this_host` shows the case that only warns, and is
expected to fail.

Cost: One internal HTTP route. The backup of a stopped cluster replays the engines' logs, and after a stop with a
backlog it needs an `up` first.
