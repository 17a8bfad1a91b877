# General tests of the operator's procedures

Each procedure carries state by hand, and model testers found one omission or mishandled I/O error at a time. Two tests now cover the kinds.

`test_random_histories.py` gives two clusters the same random actions and orders, and one of them a procedure. Seeds 1 to 10 of six procedures gave one
difference: a trade from before the activation of rule version 4 was broken after it (`bugs/broken_trade_sets_later_prices.md`). The history keeps each
credit limit far from the exposure, because a gateway learns of a passive execution with a delay. So it does not test rejects at a limit.

`test_procedure_io_errors.py` fails one system call in each run. All of about 2,400 runs took 23 minutes of one CPU, so the frequent calls are sampled.
They found `bugs/read_error_empties_voided_executions.md`. Two first attempts were wrong:

- A backup's files differ after a failed read, because it copies another replica. The test compares what the backup restores.
- With `--follow-forks`, strace counts each child's calls on its own. One failure then became a failure of every replay, on every replica.
