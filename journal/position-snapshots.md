# Position snapshots

## Problem

A login of an account with a position limit read every event of its day from the trade journal ([positions](positions.md)). That took 4.7 s at 20 million executions,
and up to 17 s for a gateway's 1,667 accounts after 32 s of trading. It also waited for the sequencer's disks. Accounts without a limit, the sequencer and the order path should pay nothing for a fix.

## Options

Only the last was built.

| Where the sums are | Against |
|---|---|
| The journal's account index | The journal thread has the least headroom, 1.3, and would update a table for each report of every account. A new file format. A login still reads each of the day's files |
| Engines, in the fence reply | The order path pays, and a new generation needs a second source |
| The account service, for every account | 97 to 196 ns a report instead of 9 to 16, as measured below, for markets that have no limit. Up to 24 million entries in each checkpoint and transfer |
| **The account service, for limited accounts, in memory only** | A first limit, and a restart of all of a shard's services at once, still read the day |

## Design

A service restarts from a checkpoint without reference data, so it does not know the limits. Instead a gateway *subscribes* each limited account when its positions have loaded, and again in each
`reconcile_interval`. At the day's first login there is nothing to read, so the services follow the account from its first trade.

Gateways and services load with one class, `PositionTracker`: a snapshot from a service, and then the account's chain, which the sequencer serves from memory. A starting service thus copies
from its peer, and is `recovering` until it has, so that a rolling restart keeps the sums. If no service answers, the load starts on the journal and keeps asking. No file has the sums, so no format changed.

Sums commute. So live events count at once instead of waiting in a buffer, which a service that reads an hour of the journal could not afford.

A snapshot can be newer than the login's fences, but a limit needs the position at the fence. Every later execution follows the grant, so the gateway walks back to the grant and subtracts them.
Each entry counts its executions, from which the gateway knows when it has all that the fence reply counted.

## Measured

On three CPUs of a busy host, one run each. The first two times before are the tester's.

| Case | Before | After |
|---|---|---|
| First Accepted after a gateway's crash, at 20 million executions | 4.7 s | 0.08 s, with the end marker |
| First Accepted of a login while the sequencer's disks stall for 8 s | 7.0 s | 0.01 s |
| 1,667 logins at once, after 20 s at an offered 200,000 orders/s: median and last | 1.60 and 2.78 s | 0.46 and 0.72 s |

Without limits, those logins took 0.31 and 0.35 s, so both miss 250 ms on these CPUs, which the cluster and the Python client shared. The difference was not traced.
An hour at peak was not run. A login reads one entry for each instrument that the account has traded, and the events by which the service lags.

`stream_benchmark --benchmark_filter=apply_at_account_service`, in ns for each report, with 600 instruments, two or three runs. The tables grow during the run.

| Accounts with a limit | 40,000 accounts | 400,000 accounts |
|---|---|---|
| Before | 9.4 | 13 to 14 |
| None | 9.1 to 9.2 | 13 to 16 |
| 10% | 24 to 26 | 38 to 43 |
| All | 97 to 100 | 174 to 196 |
| All, in the first version | 270 to 305 | 467 to 496 |

The first version used library maps, which took three or four cache misses in a row. Now each batch of 32 events takes three passes, with a table that can be prefetched.
With a limit on every account, one shard follows about 5 million reports a second, so 30 million orders a second need four shards. An entry takes 64 to 128 bytes. The sequencer and an order run no new code.
