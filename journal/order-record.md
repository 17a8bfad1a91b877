# The order record and the drop copy

No order could be looked up, a refusal left no trace, and a FIX adapter that lost its directory lost its ClOrdIDs. The record had to be on
at 6M orders/s, on a host whose background CPUs were already full.

## What is stored

| Option | Verdict |
|---|---|
| Each replica writes its responses | Not built. 1.5 events an order, encoded three times on the full CPUs; the feed's archive costs 70 ns a message for less |
| Add ClOrdIDs to the trade reports | Not built. It nearly doubles the sequencer's log, and has only fills |
| **Keep the log and its checkpoints, and replay them for a query** | One rename for each trimmed file, and one predicted branch for each response |

Every checkpoint is kept, because each is an index: a page, or a query that moves to another replica, replays at most one interval.
With 40,000 accounts they add 5 MB to each 59 MB of segments, and the record has 19 bytes an order.

A file's name has its committed indexes, and any segment that has the next entry continues a replay. So files of different replicas mix,
although their offsets differ. That makes repair a copy of whole files, and lets three replicas share one archive.

A replica reads its own files only through the lower of its applied and synced index: until a truncation is synced, a file can hold entries
that never committed. That wait is most of a small query's time, and of the drop copy's lag.

Open orders come from the same replay. A walk on the event loop would be faster for a small account, but 200,000 orders would stall it
for milliseconds or, in slices, show a replaced order twice.

A full record keeps its oldest files and takes no new ones. A ring would always have today, but would delete days that nobody has archived.

## Rejects

A gateway stores nothing, and logging its rejects at an engine would let refused traffic load the engines. One ring for a gateway would be
overwritten within seconds by one account at its limit, so each account has its own.

## FIX ClOrdIDs

| Option | Verdict |
|---|---|
| In OUCH's ClOrdID | It has 14 characters, and recovery identifies the adapter's orders by it |
| An option of Enter and Replace | 64 more bytes in the struct that every order and both libraries copy; a gateway of 0.3.1 rejects it |
| A message that the gateway forwards at once | It would evade the rate limit and the request window |
| **A debug packet, which the gateway logs directly before its request** | Older gateways ignore it. Other orders test one empty table |

The engine keeps no label, so the export shows it as a row of its own, and the drop copy and the rebuild join it.

## The drop copy

It follows the export with the token of its Logon, so it has no secret, and roles and revocation apply as they are. Readers near the log's
end share one replay. It reuses the adapter's session layer and database, and stores its position in the transaction of its reports.

The first version copied all ledgers for each page to find a firm's accounts: 11 ms with 40,000 accounts, 20 times a second for each
session. A cache with a lifetime would omit a new account's first orders. The cursor now names the stream sequence that the copy must
reflect, and waiting requests share one copy.

## Measurements

All are from the quick build on four CPUs of a machine with a load average above 100, so wall times are upper bounds. The tail at 3M
orders/s was not compared with and without the record.

| On the order path, alternating | With the hooks | Without |
|---|---|---|
| `match_requests/standard/batch:4`, CPU ns a request | 163, 161, 144, 149, 136, 151 | 147, 145, 144, 153, 145, 151 |
| Its instructions in `Engine::on_messages`, by callgrind | 4,343.5M | 4,346.9M |
| `replay_gateway`, ns a request | 854, 511, 485 | 561, 486, 483 |

One run each, after `kestrel bench` with 40,000 accounts and two engines:

| Seconds | 0.8M orders | 9.8M orders |
|---|---|---|
| `orders list --account-id`; again | 0.17; 0.04 | 0.44; 0.06 |
| `orders list --firm`, 32,600 orders | 0.9 | 1.2 |
| `orders rejects` | 0.03 | 0.04 |
| `orders export --account-id` | 0.4 | 3.9 |
| `orders export`, 1.4M and 14.3M rows | 2.7 | 27.9 |
| `orders coverage` | 0.1 | 0.4 |
| `orders archive` | 0.4 | 1.0 |

A replay takes 0.64 µs of CPU an order, so one replica reads about 1.5M orders/s. A whole export is bound by the admin node, at 1.2 µs a
row in a flat profile: a day at 3M orders/s takes about eight times its duration. Its pages could be formatted in parallel. A filtered
export still replays every order, because matching needs them all.

| With QuickFIX | Usual | Ten times |
|---|---|---|
| The drop copy sends a day of 12,000 and 102,000 reports | 0.9 s | 6.0 s |
| Its lag behind the OUCH report, median and maximum of 40 | 82 and 151 ms | 103 and 159 ms |
| A rebuild from 14,000 and 122,000 rows | 0.5 s | 3.7 s |

The drop copy takes 38 µs a report on one thread, so a process carries about 25,000 a second for all its sessions.
