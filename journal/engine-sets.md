# Engine sets

## Problem

A login fenced every engine, so one dead group blocked every login, also of accounts that never used it.

Leaving an engine out is not enough. Exposure is the sum of all engines' `net_reserved` less the ledger's `consumed`, and neither is ever reset. An engine at which the
account traded last year still holds a part of that sum, of the net counters, and of the execution counts by which a cursor is aligned.

## A removed engine's counters

| Option | Result |
|---|---|
| The sequencer sums them for each engine, from the trades | Not built. It costs the sequencer's loop for every account, and lacks the trades before the upgrade |
| Reset all counters at each open | Not built. It changes the ledger's format, and cursors span days |
| The engine reports them, and they become reference events | Not built. Every gateway would hold them for every account, and a fence would wait for the stream |
| **The engine reports them once, and the sequencer adds them to each grant** | The gateway takes them for that engine's fence reply. Nothing after that point knows of sets |

The set itself is reference data, so the ledger and the account services' checkpoint keep their formats, although the formats page had planned a change.

## When a set changes

A removal needs counters that are final. They are not at the close, because a trade can be broken until the next open: Spin rejects that as `NARROW_AT_CLOSE`. An account that has had no
epoch has no counters, so a new account's set applies at once, even while the other engines are down.

An order that was checked before an open is refused by its stamp, which alone would keep P1. P2 promises rejection by epoch, so the removed engine also drops the owner of every epoch so far.
That needs no check on its order path, and no command when it returns: a later fence is enough.

Between the open and the engine's report, a grant needs its counters and must not become its owner. Every live session renews in just that interval. The fence of a kill does both, so it is reused.

The first design compared the grant's set with the stream's. A removal and an addition between the two would leave them equal, and the epoch without an owner at that engine.
The event now names the epoch that it voids.

A mutant that widens without a new epoch survived in Spin, and was dropped: the engine has no such owner and refuses, so that bug costs refusals and breaks no promise. The simulator catches it.

## Checks

`models/engine_sets.pml` has no error in 0.4 to 5M states for each of the withdrawal, the set balance, the kill and the break, and in 11.7M with two day rolls. A quarter of the simulator's runs with
several engines change sets. 9,000 seeds narrowed 18,500 sets of accounts that had traded, and had no failure that involved a set.

## Cost

The quick build, on four CPUs of a busy machine. The cluster has 8 engines, 2 gateways and 40,000 accounts, which have all logged in.

| Action | Seconds |
|---|---|
| `account set-engines` | 0.03 |
| An import that changes every set | 0.42, 0.32, 0.30, 0.28, 0.34, 0.33 |
| `day start` that removes 6 engines from every set | 0.47, 0.39, 0.37 |
| `day start` without a change | 0.17, 0.15, 0.13, 0.10 |

## What still needs every engine

Controls, kills and day rolls are confirmed by all engines. The measurement of a lowered balance sums every engine's report, and kills are confirmed in one order, so leaving engines out needs both to
take the stored counters. A gateway is ready only with every engine. A client library's `wait_until_ready` waits for all accounts of its login.
