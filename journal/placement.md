# Moving instruments and adding engines

## Problem

Placement was round-robin and permanent, although the busiest instrument has a tenth of the orders. Adding an engine stopped the cluster,
because the engine count was a shared setting.

## Moves

| Option | Result |
|---|---|
| Move a live book | Its reservations are in the old engine's counters, so both engines and every gateway would need one cut. Not built |
| Schedule moves, which `day start` applies | Needs a stored schedule and an event type, and the start could fail for a move. Not built |
| Move only while the market is closed | Chosen. The book is empty, its trades are in the stream, and the open refuses every earlier stamp |

A move is a `kInstrumentChanged`, so a batch is atomic and gateways need no change. What the old engine knew goes to the new one from the
sequencer: the rules and the status are in the stream, and the sequencer now keeps each last price. A message from the old engine would
have raced with the open. The stream's status is exact only if no command is unconfirmed and no call has a timer, so a move waits for
the first and refuses the second.

The proposal samples 512 windows of the day's journal. Counters in the engines would measure orders, which is the better load, but cost
replicated state on the order path; the feed's are lost at a restart. It moves one instrument at a time from a busy engine to the least
busy, while they differ by 5% of the mean. A threshold on each move's gain failed: it left a quarter more load,
in small instruments, beside a large one.

## Engines

The count was shared so that no gateway could miss an engine's reservations at a login. The market open already logs the count, so now a
gateway stops if the stream has more engines than it has, and nodes can restart one at a time. An engine joins at an open and a move needs a
closed market, so existing instruments reach it a day later.

## Retiring is not done

An engine can be emptied and moved to a small host, but its group must keep running. Exposure and cursors include its counters. [Engine sets](engine-sets.md) solve that
part: once the engine has had no instrument since an open, it could report `FinalCounters` for every account, and each grant would omit it. No epoch needs to change, because it accepts no order.

The rest is every other reader of an engine group, and a retirement that missed one would stop a day roll or fail a backup:

| Reader | Needs |
|---|---|
| Commands, usage reports and `account show` | A mask of retired engines in the stream and the genesis, and the stored counters in each sum |
| The order record | Only an engine's replicas replay its log. Past days need a process that serves the archive without a group, and each day's list of engines |
| Backups, a new generation and a standby | They prove that the sequencer has every engine's trades from that engine's log |
| The config | Engine ids are dense, and are in match numbers and cursors, so it needs an entry without nodes |
| Gateways' health, the sequencer's check of its history, the feed and the checker | The same mask |
