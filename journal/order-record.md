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

MEASUREMENTS
