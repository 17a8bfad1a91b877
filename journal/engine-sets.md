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

The quick build, on a machine with a load average near 100. `node_benchmark`, alternating, without any set:

| | Before | After |
|---|---|---|
| Gateway, ns a request | 434, 404, 383, 413, 406, 427, 414, 408 | 479, 416, 388, 399, 451, 410, 398, 460 |
| Engine leader, ns a request | 226, 221, 218 | 229, 215, 217 |
| Gateway, ms for 5,000 logins at 8 engines | 46.0, 46.6, 45.1 | 46.3, 45.7, 47.3; with sets of 2 engines 34.9, 34.5, 34.9 |

The gateway's medians are 410 and 413 ns. Its order path has one more test of a flag, in a line that it reads anyway, and the engine's has none.

The desk's actions, in seconds, with 8 engines and 2 gateways on four CPUs. Every account has logged in, and few have traded.

| Action | 40,000 accounts | 200,000 accounts, two runs |
|---|---|---|
| `account set-engines` | 0.03 | 0.07, 0.06 |
| An import that changes every set | 0.28 to 0.42 | 1.4 to 2.2 |
| `day start` that removes 6 engines from every set | 0.47, 0.39, 0.37 | 1.97, 2.00, 1.85, 2.26, 2.21, 1.73 |
| `day start` without a change | 0.10 to 0.17 | 0.32 to 0.69 |

No engine opens before it has applied its removals, so narrow many accounts at an open that has those seconds to spare. In the second large run the sequencer's leader handed over twice for lack of CPU
time, and after the first the admin nodes showed `sequencer-unavailable` in the one status that was read. Every command succeeded.

## What still needs every engine

Controls, kills and day rolls are confirmed by all engines. The measurement of a lowered balance sums every engine's report, and kills are confirmed in one order, so leaving engines out needs both to
take the stored counters. A gateway is ready only with every engine. A client library's `wait_until_ready` waits for all accounts of its login.
