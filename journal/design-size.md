# Every command at the design size

## Method

One cluster had 999,000 accounts with a login each, 12,000 instruments, and 10 million resting orders on two engines: a million of one account at one price, and the rest spread over nine
accounts and all instruments. Two gateways had 5,000 idle sessions each, three times a gateway's share of 40,000 in `fleet`. A second cluster had a tenth of that, and 4,000 sessions.
Each ran about 80 commands, five node crashes and 12 idle seconds, once, while a bystander sent an order every 5 ms.

All nodes shared two CPUs of a busy host, so round trips say little. A preloaded library measured each event loop's **CPU time between two reads of its socket**, and sampled the stacks of the steps over 5 ms.
The nodes slept, with a `leader_timeout` of 400 ms, so a step of over 50 ms stands for an election among polling nodes. No session closed, and no election started without a crash.

## Steps of over 10 ms, at 6c060205

| Command | Node and cause | A tenth, ms | Design size, ms |
|---|---|---|---|
| `account set-firm` | Sequencer: [reads every login](bugs/set_firm_reads_every_login.md), up to four times | 29 | 272 |
| A checkpoint after an import of 390,000 rows | Sequencer: [copies every reference event](bugs/checkpoint_copies_reference_events_at_once.md), and for a quarter of the time the import's own state | | 99 |
| That import | Admin: hashes and queues the batch | | 62 |
| | Sequencer: a part of the import, of [up to 256 slices](bugs/poll_runs_256_slices.md) | 56 | 307, at 3c778c92 |
| `market halt`, `resume`, `call`, `uncross` | Sequencer: applies thousands of status reports in one poll | Under 8 | 16 to 23 |
| `firm suspend`, `firm kill`, of all accounts | Sequencer: lists them for the engines | Under 8 | 16 to 23 |
| `day start` | Gateway: visits its sessions. Engine: writes the feed's directory | 9 | 22, 16 |
| A first position limit, with 1M open orders | Gateway: counts them | Under 8 | 13 |

The first two and the sequencer's part of the import are fixed. `benchmarks/design_size.py` repeats 24 of the commands, with round trips and the nodes' own counts of stalls.
A restarted replica loads its checkpoint in one step of 1.4 to 1.8 s, before it has a role.

## At most 16 slices in a poll

`benchmarks/design_size.py --scale 0.3 -- --transport udp` ran only the import (99,899 rows), `day end` (2.7 million orders) and `day start`,
with the same library on two CPUs of a busy host. The versions alternated. The design size was not repeated.

| | Before | After |
|---|---|---|
| Import: a sequencer's longest step, ms | 27, 35, 26 | Under 5, under 5, 7.8 |
| Import: sequencers' steps of over 5 ms | 22, 18, 22 | 0, 0, 3 |
| Import, s | 3.1, 2.9, 3.4 | 2.2, 2.7, 3.0 |
| `day end`: an engine's longest step, ms | Under 5, under 5, 23 | Under 5 in each |
| `day end`, s | 13.8, 12.4, 14.7 | 9.0, 12.4, 14.8 |
| `day end`: the bystander's longest round trip, s | 0.21, 1.3, 0.05 | 3.2, 0.05, 0.06 |
| Takeovers in the run | 3,064, 1,830, 0 | 23, 0, 0 |

The second run before the fix also had an election. The causes of that, of the takeovers and of the long round trips were not isolated.

## Commands that take long without a long step

| Command | A tenth | Design size | Effect on others |
|---|---|---|---|
| `market halt --cancel-orders` | 2.1 s | 19 s | Every request waits that long, also for its reject ([K21](bugs/K21.md)) |
| `market uncross` | 0.8 s | 14 s | An instrument refuses orders until its turn |
| `orders list --account-id`, of the largest account | 3.4 s | 12.5 s | None |
| `orders list --firm`, of all accounts | 37 s, and 1.6 GB at the admin node | Times out, also with `--limit` | None |
| `account import --update` | 1.1 s | 15 s | Five rejects, and a round trip of 1 s |
