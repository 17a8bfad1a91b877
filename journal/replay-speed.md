# Replaying one account's executions

## Problem

A plain login replayed 80,000 executions a second on a busy host, and an account's export was ten times slower for each row than that of all
accounts. Both fetched 256 events in a round trip through a replica's disk thread, and a sleeping gateway waited up to 1 ms before it asked again.

## Choice

| Change | Reason |
|---|---|
| An answer has up to 4,096 events, and fewer if they lie in many blocks | Fewer round trips, with a bounded time on the disk thread |
| The gateway delivers it in pages of 512 | Other sessions wait no longer than before |
| A single row is decoded without the shuffle tables | A chain is read one event at a time |

Prefetching the next answer, or asking several replicas at once, was not tried.

## Measurements

`benchmarks/replay_speed.py -- --rate 5e5 --duration 4`, on 32 cores, alternately. The account has 119,000 of 1.32 million rows. Rows a second, in thousands:

| Version | Plain login | Export of the account | Export of all |
|---|---|---|---|
| 256 events an answer | 174, 152, 190 | 318, 273, 365 | 3,939, 3,321, 3,803 |
| 2,048, delivered at once, and the single-row decoder | 602, 546, 658 | 515, 501, 517 | 3,747, 3,691, 3,762 |

The final form, in which a ready replay also keeps the gateway from sleeping, was measured only on four CPUs of a loaded host, with 177,000 of 527,000 rows:
472 and 418 for the login and 713 and 697 for the export, against 147 and 523 in one run before.

## A longer journal

Those journals had no closed file, and the first query probably spent much of its time on indexing the open one. With 5.3 million rows, of which the account has 478,000, the
largest cost in a profile was the plain session's sorted deque of executed orders: executions do not arrive in the order of their ids. It is now a B-tree. These runs alternated on four
CPUs of a loaded host, with three logins and exports each.

| Executed orders | Plain login | Export of the account | Export of all |
|---|---|---|---|
| B-tree | 1,362, 1,533, 1,306 | 702, 951, 960 | 3,650 |
| Deque | 1,043, 998, 995 | 755, 895, 904 | 3,551 |
| B-tree | 1,381, 1,380, 1,497 | 661, 943, 1,266 | 3,761 |
| Deque | 1,280, 1,173, 1,094 | 816, 1,190, 1,318 | 6,051 |

The login's goal of 1,000 is met. The export of one account remains three to seven times slower for each row than that of all. It reads a whole block for each 23 rows, and
asked for no answer in advance.

## Several ranges at once

The command now requests four bounded ranges of an account ahead, which double while their pages are small. With 5.3 million rows on 32 cores, alternately, the account's export had
997 and 1,021 thousand rows a second before, and 1,093 and 1,408 afterwards; that of all had 4,184 to 4,685. So it is still three to four times slower for each row. On four loaded CPUs, a profile
gave a third of the time to the replica's one read thread, and the rest to sending, formatting and copying.
