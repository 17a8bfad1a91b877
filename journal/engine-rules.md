# Rules that only an engine can apply

## Problem

Each of these was reproduced on a running cluster of release 0.1.0.

| Fault | Cause |
|---|---|
| A paused gateway's orders were accepted after `restrict` or `set-limits` had returned | Only gateways knew the controls |
| An IOC order executed 30 s after it was sent, when its engine returned | Nothing expired |
| A resting sell at 1 traded after the band became 95 to 105 | Only new orders were checked, and only at the gateway |
| 0.12% of balance rejects were of orders that fitted | A taker's surplus stayed reserved until its trade report |
| A client that started day 2 at UserRefNum 1 got no reply | The highest number never fell |

A gateway may be paused for any time between its check and its send, so no check at the gateway can
bind. The engine's log is the only order of events that all parties share.

## Decisions

**One stamp in the ordered stream**, with the log time and the gateway's stream sequence. An earlier
study ruled out two alternatives: a stamp on each datagram is renewed by a retransmission, and
raising the epoch for a control drops the fills of an account that has no owner. A stamp in each
order would add 16 bytes to 40. The account's control sequence is in a second table, which is read
only if the stamp is older than the newest control of any account.

**A stamp ahead of the log expires too.** After a whole group restarts, its clock says nothing about
stamps from before.

**Requests of an earlier day are rejected, cancels included**, because UserRefNum 5 may now be another
order. My first version ignored them, which would have lost a cancel silently. Cancel on disconnect
names no order and always applies.

**A band change cancels at once.** Checking each maker during matching would add two comparisons to
every match, and would leave orders in the book that can never trade. Only buys above the band and
sells below it are canceled: a taker's limit is inside the band, so it cannot reach the others.

**Executed releases the surplus**, and the trade report carries the trade price as its reserve price.
An earlier study's model showed that keeping the old report releases twice, and that releasing only
in the gateway leaks at a takeover. Old reports keep their meaning, so ledgers need no migration.

**Net exposure counters** are kept now, so that net limits need no format change. With no resting
order, the buy counter is executed buys less executed sells, so each market open stores it as
`carried_counter`. The study took that value from the whole stream, which an upgraded engine could not
match, because version 1 kept no value by side. The converter starts the counters at the resting
orders, so they are complete from the first open after the upgrade, and net mode must wait for it.

**Version 1 stored neither bands nor the day number.** Genesis values may be out of date, and would
refuse valid orders. The converter admits every price, and the sequencer repeats both.

## Sixteen bits of epoch

A message fits one cache line with its headers only if it has at most 40 bytes. An Enter's other
fields need 291 bits even when packed, so the epoch cannot have 32.

| Option | Result |
|---|---|
| No epoch | A gateway cannot attribute a `stale_epoch` reject |
| 8 bits, which the engine expands for its response | A reconnect loop passes 256 epochs during one pause, and the reject is then lost |
| 16 bits in both directions | Chosen |

No width is a proof by itself. `EpochTag` gives the argument, which rests on the owner's identity
and the channel's order, and holds for equal tags.

## The checker

Order ids may now recur, which failed 1 to 2% of simulator seeds with false findings. A request sent
around the open has no certain day, so the checker does not key orders by day. It lowers its highest
id at the first restatement of a new day, and skips two term checks for late evidence of a reused id.
The simulator's ground truth has no such limit: it identifies orders by ClOrdID.
