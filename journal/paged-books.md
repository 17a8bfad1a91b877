# Large books are restated and canceled in pages

## Problem

A fence, kill, close or mass cancel was one command, and [slices](engine-slices.md) let only replication run within it. In `huge-books`
on `pinned`, a bystander's order waited up to 425 ms ([K21](bugs/K21.md)): for the engine, and then behind the burst in its gateway's channel.

## Options

| Option | Result |
|---|---|
| A second, slower lane in the channel | Not built. The engine's own walk takes 60 ms for 250,000 orders |
| Restate first and fence last, like a live migration | Not built. The old owner keeps changing what was sent |
| Send the counters of the last page's position | Wrong. An execution between two pages is reported live and again from the stream |
| Skip dead makers inside the matcher | Not built. Post-only, minimum quantity, collars and volatility bands each read the book, and a request's last response must be its own account's |
| **Jobs, which a request settles before it is applied** | Chosen. The matcher is unchanged, and an order pays one branch while no job exists |

## Design

An account's orders are listed by reference, so a cancel is one bound, and a restatement a bound, a cursor and the few orders that were
reached early. Before an Enter or Replace, the engine walks the makers that it can meet, and applies their accounts' jobs. The simulator's
model engine still does everything at once, and half of the seeds have pages of one order, so every seed compares the two.

- A page is a timer entry. It fills the gateway's channel to 1,536 unconfirmed messages, and the gateway confirms 768 at once. Without
  confirmations a job still does 100,000 orders a second, so a dead gateway delays no kill for long.
- Cancels belong to the old owner, so a later fence waits behind them. It makes requests stale from its own position, and a newer
  login refuses a waiting one. No gateway therefore sees a restatement that breaks off.
- Answers pair with requests by their order, so a paged mass cancel is answered twice.

## Smaller windows

Only the gateways of the large accounts delay bystanders; the others' longest round trips stay at 4 to 15 ms. These runs of `huge-books` in `pinned` alternated, with 0.4 to 1.2% steal.

| Unconfirmed messages | Longest round trip, ms | Worst p99 of the events' seconds, ms |
|---|---|---|
| 1,536, kept | 29, 50 | 7, 10 |
| 768 | 35, 29 | 6, 9 |
| 256 | 11, 35 | 2, 2 |

The smallest window lowers the p99, but not the maximum. It needs a confirmation for each 128 responses from every gateway, which adds log entries to the order path, and a round trip of 2 ms
would limit a login to the minimum rate. The remaining delay was at the gateway that had both the move and the kill. Probably the minimum rate, which ignores the window, exceeds what it can read; that was not tested.

## Halts, bands and filters

Rule version 4 adds jobs for these. They keep the results of one step, so the model engine and the engine without jobs remain their oracles.

| Obstacle | Answer |
|---|---|
| A job cannot use the summary of filtered mass cancels, which is derived state | The summary only tells whether more than a page is selected. The job then scans the account's book, once for all filters that are waiting |
| The orders outside a band are the best ones, so the first opposite order would settle them all | Takers settle 1,024 between two pages, and then get `overloaded` |
| Commands are confirmed in order, so a kill would wait for a halt's pages | The engine confirms the halt as started, and later as finished. Only the halt's own reply waits for that |
| A fence or a usage report must not count an order that a halt has canceled | The account first gets a scan that selects nothing itself |

A halt or a band also no longer finishes the accounts' jobs. The simulator showed one exception, in 6 of about 800 seeds: the end of a paged close ends every call, including one for the next day that had
overtaken it. Three further seeds hung: a taker settles makers by price, so a scan's position could move to an order that the same request then executed. It now skips settled orders, as a restatement does.

## What still takes one step

Any account's book during an auction's cross, and the rest of an auction at a canceling halt, a band, a call or the day's end. So does the rest of a job when a cross, a change of the market, a usage report
or a request behind a waiting fence arrives. Many books of under 1,024 orders are also one step together, at a close, a firm's kill or a disconnect. So are each computation of an auction's price, and the
summary of an account's first filtered mass cancel. All of these run in slices, so they cause no election, but the engine's other commands wait.

Jobs during a cross were not built: each match would have to settle both orders' jobs, and each paged cancel its cross, recursively.
