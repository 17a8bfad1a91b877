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

### A replace that precedes its gateway's notice of the call

A client sees a call on the feed two hops before its gateway does, and much earlier during a sequencer failover. A sell that it then replaced at
the same or a higher price reserved only its limit, and the auction canceled it. A model tester found that.

| Option | Result |
|---|---|
| Reserve the surplus only for instruments that have had a call or have a volatility band | The first fix. It missed an instrument's first call |
| Always reserve it, as a new sell does | Complete, but an account at its limit then waits a round trip for each such replace: `AtLimitTest` `reprices` took 37 ms against its bound of 30. It is commit edd3f471 |
| Never reserve it outside a known call, and let the engine reject the wrong assumption | Not built. Every client that follows the feed would get rejects at each call's start |
| Reserve it whenever it fits, and otherwise state the assumption | `reprices` took 31 ms: the surplus in flight delays later requests |
| **Reserve it if it fits and no request is held. Otherwise set `assumes_no_call`, which gets `stale_control` in a call** | Chosen: 20 ms |

The same lag understated what a cancel of an unanswered sell can release, so a later order could be refused wrongly. Each unanswered sell now
counts with its whole reservation.

## Executing a large auction

| Option | Result |
|---|---|
| One log position, in [slices](engine-slices.md) | Slices keep replication alive, but no later command runs for the 0.2 to 0.8 s that a million orders take |
| Queue the instrument's requests, and serve the others | Reorders one account's requests, and delays a kill |
| **512 units of work for each log entry** | Chosen. The leader logs a timer entry while more is due, so all replicas interleave alike |

The price and the quantity are final from the first entry. A cancel or kill meanwhile first executes what the auction cannot
get from another order at that limit, and then applies; it never waits. New orders for the instrument are rejected.

Pricing reads totals for each price. Continuous trading keeps none, so a call counts the displayed orders, also over many entries.
Orders that arrive in a call are hidden in lanes of their own, so the feed's book never crosses.

`engine_benchmark` `measure_auction` has a million orders. Its longest entry takes 0.45 ms with 2 prices, and 0.56 ms with 2,000.
Pricing is one entry and linear in the prices that cross: with 200,000 it takes 13 to 22 ms, which misses the target, as does each imbalance then.

Short entries were not enough on a cluster. The responder also sends each entry's output, so it fell behind a leader that logged them
back to back. The leader now spaces them at four times its own time for one. Below, 15 nodes shared four cores of a busy machine, and a
Python client sent one order at a time during an auction of 500,000 matches. Each row has two runs.

| Units | Paced | Same engine: p99, ms | Maximum | Other engine: maximum | Auction, s |
|---|---|---|---|---|---|
| 2,048 | No | 87, 55 | 87, 55 | 4.8, 5.8 | 0.7, 0.8 |
| 2,048 | Yes | 15, 15 | 25, 23 | 7.8, 10 | 2.0, 1.7 |
| **512** | **Yes** | 6.3, 4.8 | 11, 7.9 | 5.9, 5.6 | 3.3, 2.9 |

A call, a band change, a halt that cancels orders and the day's end complete a running auction in one log position, because each
changes what the auction reads. That stalls the engine for the rest of the auction. A plain halt did so too. Now the auction keeps its
pace, and the engine withholds the confirmation until its end. Confirmations are ordered, so a kill behind such a halt still completes it at once.

## Smaller decisions

- Displaying a remainder releases its surplus, so the next step took it for an uncovered sell and canceled it. Simulator seed 730 found that.
- The market's halt is one flag at each engine. Halting each instrument would lose which ones had been halted before.
- Statuses come from the engine, since a volatility call starts there. They follow the trades in the stream, so the checker can compare the two.
- Trading Status is sent only on request: a released client fails on an unknown report.
- A timed call's extension is a hash of the log time. It needs no new entry, and no client sees those nanoseconds.
- The volatility anchor is a trade's price that is renewed every 5 minutes. A moving mean would cost each trade an update.
- The closing band applies at once instead of at the day's start, so that an operator can override it overnight.

## FIX status is opt-in

SecurityStatus first went to every session. Each stored fixture has a halted instrument, so after an upgrade a client of 0.3.1 got
a message type that it had never seen, and the upgrade tests failed. The adapter now needs `--security-status`. A subscription for
each session, by SecurityStatusRequest (35=e), would suit an adapter with mixed clients better, and is not built.
