# ledgers-5: executions of earlier days counted as the current day's after an upgrade with the market closed

Status: fixed.

Found by: a model tester. The case without a new generation showed while it was reproduced.

Symptom: 0.1.0 closed a day, and the cluster was upgraded. Until the next `day start`, a gateway that started later put
CurrentDay on the executions of every day. After a new generation or a restore in that time, plain clients also got them
all as the day's.

Cause: a checkpoint of 0.1.0 keeps only the newest market event, so the day's start was unknown. The gateway and the
next genesis both used 0 for it.

Fix: a replay then takes the account's last reset of `filled` as the day's start, and passes it on with each page. A new
generation searches the journal for the open. A genesis that 22a83c2 wrote in that time already has 0. After day 1,
that counts as unknown, and a replay first searches the account's events of earlier generations for its last reset.

Test: `test_day_that_the_first_release_closed_has_only_its_own_executions` in tests/cluster/test_stored_data.py, on a
new fixture of 0.1.0, and `ExecutionLoaderTest.ResetStartsADayThatTheFirstReleaseClosed`. Without the fix, all six
executions have CurrentDay. `ExecutionLoaderTest.ResetStartsADayWhoseStartTheGenesisOmits` covers the genesis with 0.

Cost: a backup or new generation in that time reads the closed day's journal once more. With such a genesis, a replay
reads the account's earlier generations twice until the next `day start`.
