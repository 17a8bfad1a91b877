# The check of 0.4.0

The suite had never run on two cores, and nobody had used the console or followed the upgrade's steps under faults. A model tester that
wrote none of the product did so. [The fuzzer and the sanitizers](fuzzing.md#release-040) and
[the reviews of tests](test-replacements.md#restored-and-reviewed-for-040) have their own entries.

## Two cores

At cced27b1, with the commands and the one worker of `scripts/test`, on two CPUs of a busy host:

| Stage | Time | Result |
|---|---|---|
| `unit`, with the simulations | 192 s | 28 of 28 executables passed |
| `cluster` | 50 min, without the hang below | 1,176 passed and 2 failed |
| `python` | 10 s | 170 passed |
| `audit` | 182 s | 55 passed |

Both failures were the tests' own.

| Test | Cause | Fix |
|---|---|---|
| `test_backup_of_a_stopped_cluster_fails_on_a_corrupt_journal` | It waited for a trim after a fixed load. Probably too few checkpoints had completed by its end, and only new entries start one | It trades until the trim |
| `test_market_maker_program_cancels_its_quotes_at_an_interrupt` | A shell's background job ignores SIGINT, and the program inherited that. The test then waited for it without a timeout | It resets the action, and kills the program at its end |

ThreadSanitizer's slow build found a timing dependence that two cores did not: [standby-day-starts](bugs/standby-day-starts.md).

## The console under faults

A script used the page in Chromium, while two accounts traded. It sent deposits, withdrawals, balances, limits, kills, credit moves and halts.
Meanwhile it killed, paused or cut off a gateway, one or both admin nodes, a group's leader or two of its replicas, for 0.3 to 5 s each.

Two runs of 150 s had 129 actions and 82 faults. Every action ended as confirmed or refused. The final balances, limits and controls
followed from the confirmed ones, and each of those had exactly one `applied` audit row, with the sequence that the page showed. In 53 samples, 2.6 s
after an action, the balance and the kill state were right 49 times, and dimmed otherwise. The page logged no error.

## The upgrade under faults

A cluster of 1d88627 traded through faults, and was upgraded by the steps of the changelog. Three Python clients of 1d88627 and a QuickFIX
initiator stayed running throughout. The order record was then enabled, and a second day traded through faults.

| Durability, transport | Fault during the upgrade |
|---|---|
| `fsync`, UDP | None |
| `fsync`, rings | Two leaders crashed before `cluster down` |
| `replicated`, rings | Ten nodes were killed within 0.3 s of the first `cluster up`, four times in a row; two seeds |
| `replicated`, UDP | Four nodes lost their disks |
| `replicated`, UDP | The directory was lost, and the new release restored the old one's backup |

In each run, balances, limits, logins, instruments, trades and audit rows were unchanged, and an earlier deposit's repeat was a duplicate.
Each client's executions equaled the trade export, and the second day's equaled the order export. The export of the first day's orders
was refused as incomplete, which it is.
