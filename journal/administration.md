# Administration

## Problem

The risk desk's actions move money and stop trading, so each must apply once through any failover.
Its queries read 40,000 accounts and millions of trades, and must not delay orders.

## Where the guarantees live

The sequencer already deduplicated single successful requests. The first plan was to build the rest
in the admin node. Working through crashes on paper ruled out each piece before it was built:

| Plan | Failure | Choice |
|---|---|---|
| Validate an import, then send its rows | A crash, or a concurrent create, leaves half a file | The sequencer stages the batch in replicated state, dry-runs it on a copy of the accounts that it names, then publishes it |
| Read the limits, change one, write them back | Two desks lose an update, and a retry is no longer an exact duplicate | A mask of kept fields, merged by the sequencer |
| Remember only successes | A paused admin node delivers a withdrawal after its retry elsewhere was reported as refused | Refusals are final for their id too |
| Draw a random password | A retry at another node conflicts with the first attempt, whose password is lost | A keyed hash of the request id |
| Assign new instruments round-robin | The retry sees a different count | A hash of the symbol |

## Audit record

Putting it into the sequencer's log would replicate it, but could not record an attempt while the
sequencer is down, which is when an auditor most needs one. Each admin process instead writes its own
append-only file. With one writer a file, the longer copy always wins, so mirroring and restoring an
empty disk are one operation. The cost is a window of about 250 ms with a single copy.

## Reads

An admin node does not subscribe to the stream: that would cost part of a core at 1.2M reports/s with
nobody looking. It asks account services and sequencer backups on demand. Ranking accounts inside a
gateway would scan thousands of cold accounts between two orders, so the admin node asks for 24 ids
at a time, with one request in flight for each gateway.

A balance as of N walks the account's own chain backward. In a stream of 5M events, going back to 0
took 21 ms for an ordinary account and 346 ms for the busiest, which had 9% of the reports. A forward
scan of that stream (an export filtered by account) took 399 ms.

## Timings

Single runs of whole commands, of which about 20 ms is process start. The `pinned` profile carried
1M orders/s on the 32-core development machine, which had other work too.

| Command | Small | Large |
|---|---|---|
| Deposit, withdraw, kill, show | 23 to 39 ms | |
| Account import | 29 ms (10 rows) | 112 ms (40,000), 228 ms (100,000) |
| Instrument import | | 62 ms (6,000) |
| `account top` | | 220 ms (180,000 accounts, 40,000 active) |
| `account list`, without load | | 2.4 s (180,000) |
| `day end`, `day start`, without load | | 29 and 38 ms |

The imports caused no leader change, gap reject or violation. They are not free: each sequencer
replica counted two or three stalls of over 10 ms in that run, and its worst second, near the imports, had
an accept p99 of 4.9 ms against the run's 1.4 ms. The cap of 100,000 changes bounds that stall.

Two gaps needed work, measured without load on a stream of 2.1M events:

| Change | Before | After |
|---|---|---|
| `journal log --account-id`: search the bytes before building JSON | 7.4 s | 0.23 s |
| Export pages of 16,384 instead of 65,536, JSON Lines | 2.8 and 4.9 s | 1.7 and 1.8 s |
| The same, CSV | 0.9 and 2.0 s | 1.0 and 1.3 s |
| Then four pages in flight, JSON Lines | 1.7 and 1.8 s | 0.50 and 0.54 s |
| The same, CSV | 1.0 and 1.3 s | 0.28 and 0.34 s |

One page at a time was a wrong guess: JSON Lines reached at most 1.3M rows/s, so a drop copy that fell
behind at the open would hardly have caught up. It now exports 4M rows/s.

## Memory with an open console

A minute of console polling made the admin node's memory grow steadily. It was no leak: each of the 48
HTTP threads had its own malloc arena, which kept one copy of all ledgers. After 90 `account top`
queries of 40,000 accounts the node had 446 MiB. With four arenas it stays at 81 MiB.

## The audit record's second copy

Peers pulled each other's files every 250 ms, so an answered action had one copy for that long. A test that compares
both directories right after an answer failed at its first request. A node now pushes its file to one peer before
it answers. The attempt is not pushed before it is sent, so that a paused peer cannot delay the kill switch.
Refusing actions without a peer was rejected for the same reason; the node logs the record instead.

Two admin nodes on one host were not made the default: they would share a disk with each other and with every replica.
