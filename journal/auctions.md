# Halts and call auctions

## Problem

A market-wide halt needed one command for each instrument, or the day's end, which resets credit. Trading opened and
resumed in a race, and there was no closing price. An auction must keep P1, and a large one must not stall the engine's
other instruments for over 10 ms.

## The reservation rule

A resting sell releases what it has reserved above its limit, and an auction may execute it higher. `models/auction.pml` was
written first. With two orders it has 352,199 states for a gross account and 588,413 for a net one; three orders did not fit.

| Option | Result |
|---|---|
| Execute the sell anyway | Breaks P1 |
| Let the engine raise the reservation if its own counters fit | Breaks P1: the gateway may have approved an order that is in flight |
| Release the surplus in a call, as in continuous trading | The model rejects it |
| Accept a market order that was reserved for an earlier, lower band | Breaks P1. The engine rejects it, and a band change cancels those that wait |
| Never release a sell's surplus | Safe, but changes every existing client's available balance |
| **Keep it only while the order awaits an auction, and cancel an older sell that is not covered** | Chosen |

Each cancellation can move the price. Selecting it again from scratch is quadratic, so the price never falls from one round
to the next, and all rounds together are linear. `NaiveAuction` tries every price instead; 50,000 random books and the simulator compare the two.

## Executing a large auction

| Option | Result |
|---|---|
| One log position, in [slices](engine-slices.md) | Slices keep replication alive, but no later command runs. |
| Queue the instrument's requests, and serve the others | Reorders one account's requests, and delays a kill |
| **2,048 units of work for each log entry** | Chosen. The leader logs a timer entry while more is due, so all replicas interleave alike |

The price and the quantity are final from the first entry. A cancel or kill meanwhile first executes what the auction cannot
get from another order at that limit, and then applies; it never waits. New orders for the instrument are rejected.

Pricing reads totals for each price. Continuous trading keeps none, so a call counts the displayed orders, also over many entries.
Orders that arrive in a call are hidden in lanes of their own, so the feed's book never crosses.

A halt, a call, a band change and the day's end complete a running auction in one log position, because each promises that no
trade follows its confirmation. That stalls the engine for the rest of the auction.

## Smaller decisions

- The market's halt is one flag at each engine. Halting each instrument would lose which ones had been halted before.
- Statuses come from the engine, since a volatility call starts there. They follow the trades in the stream, so the checker can compare the two.
- Trading Status is sent only on request: a released client fails on an unknown report.
- A timed call's extension is a hash of the log time. It needs no new entry, and no client sees those nanoseconds.
- The volatility anchor is a trade's price that is renewed every 5 minutes. A moving mean would cost each trade an update.
- The closing band applies at once instead of at the day's start, so that an operator can override it overnight.
