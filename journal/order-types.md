# Order types beside the plain path

## Problem

Only day and immediate-or-cancel limit orders existed. Post-only, fill-or-kill, minimum quantity and market orders
must not slow those down, and must keep P1.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where the conditions run | `ConditionalMatcher`, after one test of the policy byte. It shares the match and the completion with `Matcher` | Flags in the plain sweep, which every order would test at each match |
| Where the minimum travels | An extended Enter or Replace, 8 bytes longer | A wider Enter, which would no longer fit one cache line with its headers |
| Fill or kill | A first walk counts what the sweep would execute, in steps | Execute and roll back: responses may have been sent between two slices |
| A market order's price | The gateway reserves the band's top on both sides, and the engine sets the collar from the best opposite price | A collar from the gateway, which has no book. It would come from a stale price |
| A post-only order that would match | Accepted and canceled with `G`, as OUCH specifies | Repricing, which changes a client's terms. A reject, since a Replace has already removed the original |
| MinQty on a day order | Rejected | A resting order with a minimum lets the book cross, and needs a priority rule of its own |

The first walk must stop wherever the sweep would: at the reserve price, at self-trade prevention, and at the volatility band.
The simulator's model plans each sweep separately, and compares every response.

The first walk of an order that fails costs as much as the orders within its limit, and leaves them in the book. So a client
can repeat that cost, up to its message rate. Totals for each price would remove it, but every plain order would pay to keep them.

## Cost

These include the auctions' tests on the plain path. Under Callgrind, `engine_benchmark` `match_requests/standard` executes 3.4% more
instructions in the engine than before (4,006 against 3,874 million). Three alternating runs on a busy machine took 181, 210 and 216 ns a
request before, and 210, 231 and 221 ns after.

`match_order_type` alternates a maker and a taker. These are medians of seven runs, whose standard deviation reached 20%.

| Plain | Post-only | Fill or kill | Minimum quantity | Market | With a volatility band |
|---|---|---|---|---|---|
| 212 ns | 221 | 215 | 205 | 239 | 236 |
