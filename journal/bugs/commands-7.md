# commands-7: a backup omitted executions that the engines had yet to deliver

Status: fixed

Found by: a model tester.

Symptom: After two sequencer replicas had crashed, or while the engines were cut off, `backup` exited with 0 without
executions that clients had received.

Cause: An engine commits and reports a trade before the sequencer has it, and the backup asked only the sequencer.

Fix: Before its copy, the command waits until the sequencer has confirmed all that each engine's leader had logged. For
an engine without a leader, it replays a log on this host that provably has every commit, and compares the copy with it.
The proof is two current markers, or all three replicas' files and the rule by which the group itself restarts. A missing
trade or proof fails the backup. The logs are read before the copy, so a confirmation in them is in the copy too.

A first fix only warned if the logs were too few, and so still exited with 0 without the trade.

Test: `test_backup_needs_the_trades_that_only_an_engine_has`, `test_backup_needs_a_match_whose_logs_are_not_on_this_host`
and `test_backup_on_separate_hosts_needs_each_engines_leader` in tests/cluster/test_recovery_inputs.py. Each fails
without the fix, and runs the remedy that the error names.
`test_replaced_leader_does_not_confirm_the_delivery_of_trades` gets exit code 0 and no trade without the `ReadIndex`.

Cost: One internal HTTP route. The backup of a stopped cluster replays the engines' logs, and after a stop with a
backlog it needs an `up` first. A cluster of several hosts has no backup while an engine has no leader.
