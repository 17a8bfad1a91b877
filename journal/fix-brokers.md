# FIX for brokers: many accounts, and 5,000 sessions

A model tester who played a broker with 200 accounts needed 200 sessions and passwords, and only 400 of 450 sessions connected.

## Sessions

The limit of 400 assumed 1,024 descriptors. Raising it was not enough: each round called `poll` on every gateway socket, then `recv` and
`ioctl` for every connection, so 400 idle sessions took half a core. A round now visits only the connections with an event, work or an
expired timer. The gateway sockets are in an epoll set, and each idle connection has one deadline.

An unvisited socket still needs a recent time at which it was empty, because that dates a resend. It gets the start of the last round that
drained the server's epoll set.

Figures are from `tests/cluster/measure_fix.py`, with fsync. The cluster, the adapter and the Python client shared 4 CPUs of a host with a load
average of 115 to 140 on 32, so the round trips are mostly waits for a CPU and the disk. Runs alternated.

| | Before, 400 | After, 400 | After, 5,000 |
|---|---|---|---|
| Logon of all at once, s | 0.31, 0.38, 0.51 | 0.27, 0.25, 0.25 | 2.9, 3.0, 2.5 |
| Idle CPU, % of a core | 56, 45, 56 | 9, 8, 8 | 33, 28, 28 |
| Resident MiB | 20, 20, 21 | 21, 21, 21 | 67, 66, 66 |
| Round trip p50, ms | 7.2, 11.8, 7.6 | 4.5, 2.7, 3.7 | 8.2, 4.9, 6.0 |
| Round trip p99, ms | 20, 26, 28 | 29, 12, 17 | 26, 31, 25 |
| One order from each, s | 0.19, 0.17, 0.17 | 0.14, 0.13, 0.10 | 1.1, 1.9, 1.0 |
| Gateway crash until all are ready, s | 0.15, 0.13, 0.17 | 0.15, 0.14, 0.13 | 1.4, 1.9, 1.3 |

One more run with 5,000 gave no figures. In it, 888 sessions heard nothing from their gateway for their silence timeout and failed over, and the
script then waited for more recoveries than were due. No FIX session ended. The cause of that silence was not traced; the gateway was short of CPU.

With events alone, a round read 32 sockets and accepted 8 connections before its commit. 5,000 logons then took 5.1 to 7.4 s, close to the 8 s
timeout, and one order from each took 6.7 to 8.6 s. Up to 16 batches for each commit gave the figures above.

What binds the idle CPU now is heartbeats: about 17,000 a second from the gateways and 5,000 to them, at about 15 us each, two thirds of it in the
kernel. Only a gateway connection that several logins share would remove them.

## Accounts

| Question | Chosen | Rejected |
|---|---|---|
| State | A store and a tracker for each account, so recovery is unchanged | One tracker with an account in every key: it rewrites the attribution of executions |
| Key of a store | The account id, which a grant now has. The first account keeps the rows of earlier versions | UserRefIdx: `login unbind --renumber` would give one account's orders to another |
| OrderID | One series of UserRefNums for the login, so `USERNAME-N` stays unique and the drop copy needs no change | The account in the OrderID: the record cannot tell which account has the old form |
| ClOrdID | Unique for the login, through a partial index that a login with one account never writes | A namespace for each account: FIX has none, and a cancel would need Account |
| Missing Account | A reject, for an order or mass cancel | The first account, as in 0.3.1: a forgotten tag would trade for the wrong customer |
| Another login takes one account | The session ends, and pursues the others' cancels | Continuing: FIX has no message that says so, and the account's orders would go unreported |

The simulator's clients now draw an account for each order, and send replaces and mass cancels. Of 2,300 seeds, one failed: seed 1363 showed that a cancel on
disconnect had the Text `user` instead of `system` while a replace was pending.

## Throughput of one session

100,000 orders in one burst, three runs:

| Accounts | Orders/s | CPU for an order, us |
|---|---|---|
| 1 | 13,600, 13,900, 14,300 | 55, 52, 52 |
| 256, in turn | 3,700, 3,300, 3,700 | 159, 184, 157 |

With one account, SQLite takes 44% and QuickFIX's parser and dictionary 15%. With 256, half is the kernel's: a round dirties about five pages for each account.
Single runs, each added to the one before, in us for 1 and 256 accounts:

| Change | 1 | 256 | Kept |
|---|---|---|---|
| None | 56 | 213 | |
| A cache of 64 MiB | 51 | 165 | Yes |
| A checkpoint every 10,000 pages | 57 | 128 | No: every session waits for a checkpoint, which would be up to ten times as long |
| `temp_store = MEMORY` | 55 | 125 | No: within the noise |
| `SQLITE_OPEN_NOMUTEX` | 51 | 124 | No: likewise |

The next large gain needs open orders in memory and an append-only log in place of B-trees.
