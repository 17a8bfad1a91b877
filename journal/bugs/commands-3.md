# commands-3: an empty `--reason=` consumed the next option, so a deposit applied twice

Status: fixed

Found by: a model tester.

Symptom: `account deposit 1 500 --reason= --request-id=wire-7` applied on every run, under a generated id. In the same
way, commands lost `--symbol`, `--day-number` or `--config`. Since 0.2.0, `--config ""` acted on the cluster in
`KESTREL_CONFIG`. A flag such as `--accept-data-loss=` counted as set.
`cluster add-gateway --on =ADDRESS` wrote a config that no command could load.

Cause: CLI11 reads `--name=` as `--name`, and takes the next argument as the value even if it is an option. It also
drops a list's empty elements. The commands took an empty string for an absent option.

Fix: `run_application` checks the arguments before CLI11 parses them. It refuses an empty argument, value or list
element, and an option in the position of a value. Usage errors now exit with 1, which the manual defines as "nothing
changed", instead of CLI11's codes above 100. An empty environment variable still counts as unset, because `NAME=`
is the usual way to clear one for a command. A host entry with an empty name, `=ADDRESS`, is refused too,
and so is `--set key=`, which selected the default of a path.

Test: `tests/cluster/test_command_line.py`, which tries each option in `--help`; it fails on 0.2.0.

Cost: A value that looks like an option needs the form `--name=value`. A command with an empty value reaches no admin
node, so the audit record has no row for it.
