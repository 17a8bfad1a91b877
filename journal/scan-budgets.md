# An account's scans of the book have a budget in log time

## Problem

An order whose minimum is not available visits every resting order within its limit, 14 ms for 900,000, and changes nothing. So a client can
repeat it without end, and 8,192 of them can be logged ahead of a kill ([the bug](bugs/unfillable_orders_stall_engine.md)).

## Options

| Option | Result |
|---|---|
| Keep the quantity of each price, or of each 64 | Not built. Every order would pay for the sums. Self-trade prevention needs the account's own share of them, and a book can have millions of prices |
| Cap a session's unanswered minimum-quantity orders | Not built. A cap of 8 still keeps the engine busy for good and others waiting for 100 ms, more sessions multiply that, and it slows every well-behaved client to 8 orders a round trip |
| Cancel an order whose scan is too long | Wrong: it may have been fillable |
| A budget in wall-clock time | Wrong: replicas would differ |
| **Count visited orders against log time, and refuse before accepting** | Chosen. No usual order has any state, and a refusal is temporary |

## Design

A visit costs 500 ns of the account's virtual clock, against about 15 ns of real time. The first 64 of a request are free. An account that is
50 ms ahead is refused. With only that rule, 32 accounts would still fill an engine, so an account that exhausts its budget also waits for a clock that all
such accounts share. The first scan of each is still unavoidable: 100 such accounts delay a kill by 1.4 s, once (computed, not measured). Accounts that each stay just below
their own budget can together still occupy an engine.
