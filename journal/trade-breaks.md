# Breaking a trade

A break lowers a gross exposure, but raises the other side of a net one, and it can raise a position. It must also reach clients that
were absent, exactly once. No order may pay for any of this.

## The order of the steps

1. An admin node finds the match by a binary search of the trade journal: an engine's match numbers rise along the stream.
2. The sequencer checks it against the day's breaks, and orders the match's engine to break it.
3. The engine corrects both accounts' counters, uses up a match number, and tells the owners, the feed and the sequencer.
4. The sequencer publishes one event for each account. Each is a control at every engine, and the request has its outcome only now.

| Option | Verdict |
|---|---|
| **The engine first, as for a trade** | Chosen. A break has a position among its engine's executions, so fences, cursors and restatements treat it as one |
| The stream first | A fence could not tell whether a restated break precedes it. A client would get it twice or never |
| Restate all of the day's breaks at each login | Each client would have to keep the breaks that it has seen, also across days |
| Keep every match at the engine, or an index at the sequencer | Costs each trade memory or a write |
| A new outcome of `OrderResponse` | The gateway's response path would test for it, and its order may be gone. `BrokenExecution` is a message of its own |

Only the chosen design was built. The others lost by these arguments.

## Net exposure and credit

A gateway could correct its counters from `BrokenExecution`, but a break of an earlier generation, a takeover between steps 3 and 4,
and a day roll each need a case of their own. In 0.4.0 the owner of a net or position-limited account took a new epoch instead, which
[needed every engine](bugs/renewal-needs-every-engine.md). Now it repeats the engine's arithmetic at the stream event of step 4, which is the control's own
sequence. It skips a break whose number its fence reply covers. An account that is not active yet still takes a new epoch.

The account's retained credit rises by the value, until the engines have reported its use. `models/credit.pml` checks both modes:

| Scenario | States | Mutants that it rejects |
|---|---|---|
| `BREAK_GROSS` | 340,191 | The credit returns twice |
| `BREAK_NET` | 2,184,377 | The break is no control; the counters stay; a fenced break counts again; nothing is retained |

## Orders that a break puts above a limit

The break's control stops new orders, and its cancel follows at each engine as a command without a sequence. A new stream event would have changed the request's sequence, which audit rows and backups use.

| Option | Verdict |
|---|---|
| Cancel the opposite side of every net or limited account | Needs no second step, but takes the quotes of accounts that are far from their limits |
| The owner's gateway cancels | It has the exact counts, but it can be paused or absent |
| The admin node cancels after the reply | A break that completes after its command has timed out would cancel nothing |
| Positions at the engine or the sequencer | A table update for each trade |
| The admin node's position if no event has followed it, or else no room | Built first. It [canceled orders that fit](bugs/break_cancels_orders_that_fit.md) |
| **The engines' usage reports, and the admin node's position with every later change** | Chosen |

### An exact position

The engine compares the open quantity with the position of the same instant. That position has three parts, which meet without a gap:

| Part | From | Until |
|---|---|---|
| The admin node's read: an account service's snapshot, corrected by the journal | The day's start | The dry run of the break, whose reply names a sequence |
| The sequencer's count | That sequence | The engine's `BreakReport`, which is in order with its trades |
| The engine's count | The break | The `BreakCancel` |

These lost on paper. Refusing a read that an event has followed never ends for a busy account. A read after the break's order needs the admin node to survive.
A decision at the sequencer, from an open quantity that the engine reports, cancels orders that have come to fit during the round trip.

### An exposure of one instant

The engines report at different times, so the sum of their counters is only an upper bound. If it exceeds the balance, each engine starts a watch. Once all have, each reports its lowest counter since.
All of those intervals have one instant in common, so a sum above the balance proves that the side was above it. A lower sum proves that the side fits: a counter rises only by an order that its gateway
approved with the break applied, or by another break, which has its own check. For the same reason, an engine that has accepted such an order during its watch ignores the cancel.

Repeating the reports until two rounds agree lost on paper: an account that moves one order back and forth gives equal rounds.

## Cursors

An execution cursor counts breaks. A client that follows the 0.3.1 manual counts only Executed, so after a live break its cursor would
be low, and its next login would repeat an execution. Such a session is therefore closed at a live break, and the end marker corrects it.

A killed account has no owner, so [every gateway gets its break](bugs/break_closes_killed_session.md).

## Cost

Instructions in `NodeReplay::run_until` of `node_benchmark`, by Callgrind, in millions. The engine's order path has no new code; its
difference is not explained.

| Node | 51db9e68, before | 2438746d |
|---|---|---|
| Gateway | 2,318.0 | 2,318.7 |
| Engine leader | 4,574.9 | 4,466.7 |

The FIX adapter stores one more row for each fill, so that a break can name its order. That was not timed.

Whole commands, in ms, with 15 nodes on four CPUs of a busy machine:

| Events in the day | Five of `trades break` | `day show` | `trades export --day-number` | Without the option |
|---|---|---|---|---|
| 224,000 | 87, 72, 47, 41, 45 | 18 to 35 | 275 | 352 |
| 1,410,000 | 41, 56, 36, 57, 91 | 32 to 37 | 1,361 | 1,227 |
