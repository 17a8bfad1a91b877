# upgrades-5: a backup from before a new generation was refused as a `--source`

Status: fixed.

Found by: a model tester.

Symptom: With the sequencer disks lost in generation 1 and a backup of generation 0, `new-generation` failed. `restore`
worked, but dropped the surviving audit record and opened the gateways, so a killed account could trade.

Cause: Every source was read with the current genesis.

Fix: A backup that is the only sequencer source is read with its own genesis, if its `password_key` is the cluster's.
The generations after it are skipped, as in a restore, and every execution in the engines' logs is listed as void. The
host's sequencer directories must be empty, so a repeated command cannot discard what it has installed. Step 6 takes
only the last application of a request id: otherwise the reinstatement that followed a repeated withdrawal would undo a
kill. The runbook also ends with a backup now.

Test: `test_backup_of_an_earlier_generation_is_a_source` in tests/cluster/test_lost_actions.py.

Cost: Executions between the backup and the current generation are void but not listed, because the command does not
read archived engine directories. Its output says so.
