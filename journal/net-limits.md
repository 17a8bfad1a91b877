# Net limits and set balances

## Problem

A balance was a gross limit, so a market maker with no position exhausted $50M in 50 s. A balance could not be lowered below its use, and
a temporary increase could not be removed before the next day had opened with it.

## Net mode

An earlier Spin study fixed the rule: for each side, a counter of what it has reserved, less what it has released, less the value that the
other side has executed. Engine responses change it, and the stream supplies only the position of earlier days. Every response in flight
lowers it, so lag overstates. That study also ruled out the following, and `models/credit.pml` repeats the last three as mutants:

| Shortcut | Failure |
|---|---|
| Credit the other side from trade reports | Refuses a pipelined order that an unreported execution funds |
| Take the position from the snapshot | Loses an unreported fill, and overspends |
| Credit a sell's reserve price, or reserve only its limit | Overspends |
| Zero the counters at the roll | Overspends when yesterday's response arrives late |
| Let an order cross the market open | A lagging gateway sells against yesterday's buys |

The hold rule needed two changes. The test `required > balance - filled` is wrong in net mode, and what later cancels have released is
kept by side: otherwise a later cancel of a sell would count against a held buy. The bound of earlier releases needed none, because an
unanswered order of the other side credits at most its reservation, which that bound already has.

### Who keeps the counters

| Option | Cost to a gross account | A switch to net |
|---|---|---|
| The gateway keeps them in both modes, as the study did | 16 more bytes, in a fifth cache line of each order and response | Immediate |
| **Only while the account is net or is being fenced** | A test of a byte in a line that it loads anyway | Acquires a new epoch, whose fence replies have the counters |

The first was not built. The second reuses the path of a ledger mismatch, and holds the account's orders for one takeover. The model
checks it, and rejects the switch without that fence.

### Counters without a common origin

A conversion from checkpoint format 1 started the engines' counters and the sequencer's position at different trades, so they can differ by
a constant for the rest of that generation. The gateway could measure that offset from `FenceReply::carried_counter`, but not while a day
rolls, nor on the converted day. `set-mode net` is therefore refused in a generation that a release before 0.2.0 started.

## Set balances

`kBalanceSet` is a control, so an engine refuses what a gateway approved before it, and no owner has to answer. It is one for a raise too:
a raise that returned at once could follow an unconfirmed lowering, while an engine still accepted orders under the first balance.

The event carries the difference as well as the value, because the journal's account index sums differences. The next day's balance is
reference data. Putting it in the ledger would have needed new versions of two checkpoints and of the snapshot.

## What the checks found

1,000 simulator seeds found no fault in the gateway, and one in the history checker: it held an order to a lowered balance from the event's
commit, although the promise starts at its confirmation. It now starts once a report shows that the gateway has the event.

The model's `ORDER_CROSSES_DAY` passed with two orders. It needs a third, because one order cannot exceed the balance by itself.

## Cost

Instructions in `NodeReplay::run_until` of `node_benchmark --benchmark_filter=replay_gateway`, by Callgrind. The host was too busy for times:
one binary took from 521 to 761 ns a request.

| Gateway | Millions | Change |
|---|---|---|
| Before these limits | 2,161 | |
| Gross accounts | 2,207 | +2.1% |
| Every account in net mode | 2,256 | +4.4% |
| Every instrument with limits | 2,255 | +4.4% |

So gross mode is not free, although it sends no further message: it tests the mode and the absence of limits for each order, and passes
through two more functions.

`kestrel bench --workload net` sent 199,878 requests, of which 135 were refused for their balance, with no violation, wrong refusal or
skipped check. Nor was there one in 99,898 requests with a paused gateway, an engine crash and a stale snapshot.
