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

At d9040267, the unit stage passed again in 181 s, and so did the 558 cluster tests of the files that were new or changed, in 28 min.

ThreadSanitizer's slow build found a timing dependence that two cores did not: [standby-day-starts](bugs/standby-day-starts.md).

## The testers' scripts

Model testers' reproductions of earlier bugs are kept outside the repository. All 261 ran at cced27b1, and again at 3da68f4c with the fix of
standby-day-starts, several at once on two CPUs of a busy host. In the second run, 238 passed. None of the other 23 shows an unknown bug.

| Cause | Scripts | Evidence |
|---|---|---|
| Documented: a FIX client must answer each TestRequest | `fix_day_roll_during_backlog`, `fix_logon_while_killed`, `fix_upgrade_while_killed`, `fix_duplicate_order_id` | Copies that answer pass |
| Documented: TransactTime is required | `fix_resend_after_overnight_upgrade`, `fix_mass_event_stalls_sessions` | Copies that send it pass. The second had silences of 2.4 s, which is its limit, and 2.0 s |
| Documented: a restored cluster starts halted | Both `fix_day_after_restore`, `restore_repeats_generation`, `k13_second_restore_repeats_numbers` | Copies that resume the market pass |
| Documented: a login with several accounts sends Account | `fix_moved_first_account` | A copy that sends it passes |
| Documented: `stale_order` shortly after the open | `fix_current_day_order_stale` | It requires the earlier rule |
| The Python option `abandoned_login_timeout` is gone | `k26_abandoned_login_takes_account` | A copy without it passes |
| The migration moves the script's own file to `format-1` | `full_disk_during_conversion` | A copy that finds it there passes |
| Their set-ups ceased to apply before 0.4.0 | `checkpoint_sync_failure`, `move_both_account_services` | [Tests replace them](test-replacements.md) |
| Inherent limits | `k11_approval_during_undetected_loss`, `k18_clock_step_freezes_timestamps` | [K11](bugs/K11.md), [K18](bugs/K18.md) |
| The open bug [K21](bugs/K21.md), or the host's load | `k21_large_login_stalls_others` | It failed in both runs and passed alone, with round trips of 16 to 449 ms |
| Time limits, with shared CPUs | `fix_resend_stall`, `fix_average_price_of_restated_order` | Each passed alone. The second had also passed in the first run |
| They need an idle host, so they remain unchecked | `account_at_limit`, `reordered_responses` | The first had no refusal, but a p99 above 20 ms. The second's set-up had 72 ms or more |

Two more failed only in the first run, and passed alone and in the second: `long_replay_login` exceeded its 10 s, and
`full_disks_leave_journal_hole` got ENOSPC in its own set-up.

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

## Sweeps of the simulator

| Seeds | Failures |
|---|---|
| 10,001 to 40,000 | One: [shed-after-drain](bugs/shed-after-drain.md) |
| 100,001 to 160,000 | Two. One was [first-entry-blocks-election](bugs/first-entry-blocks-election.md) |
| 5,001 to 9,000 with `--fix` | None |

The other, seed 153810, still fails `liveness`, and no answer in it is wrong. A gateway's link to an engine's leader breaks 10 ms after a long period of
reordering, when its measured round trip is 100 ms. The simulator allows one heartbeat interval and 32 ms for finding a relay, and the gateway takes
up to two intervals. Orders that it holds meanwhile get `unavailable` after that seed's `hold_timeout` of 30 ms. Neither the allowance nor the probes were changed.

## After the last fixes

Another model tester repeated the recorded fault runs at 78823071, with new seeds and both durabilities, and lost each of three nearby sites, 24 times in all.
No acked order was lost, and no approval was wrong. It found [restore-retired-token](bugs/restore-retired-token.md). Three runs differed from their own
expectations: two in an order of rows that the manual does not promise, and one in its drop copy, because FIX reported four orders as `not_live_after_reconnect`
that had expired unfilled while their gateway was cut off, and sent one fill before an earlier Replaced. These runs had light load.
