# Holds for an account at its limit

A Replace no longer overtakes, and later releases no longer fund an earlier order: see [K10](bugs/K10.md) and
[K20](bugs/K20.md). The figures below predate that.

## Problem

An order that did not fit waited for every earlier request of its account, and all later orders waited behind it.
One account at 60,000 requests a second had a round trip of 500 ms and 13,000 `unavailable`.

An earlier study found the cause: later cancels overtake the held order and fund it, so an order that should have
been rejected costs a round trip instead. It proposed a lower bound of the exposure in request order. It also ruled
out three alternatives, in a model and a simulation:

| Alternative | Result in that study |
|---|---|
| Reject early what no release in flight can cover | Still 500 ms, because later cancels keep releasing |
| Transfer a canceled order's reservation to a later order | Refuses wrongly when the donor fills |
| Wait only for the requests sent before the order arrived | 543 wrong refusals |

Its prototype left two things unexplained: one wrong refusal after a Replace, and 7,600 `unavailable` on a trace with
many replaces.

## The rule

`Account::hold_or_reject` decides the oldest request that does not fit now:

```
bound = most that earlier unanswered requests can release - what later requests have released
reject if required > available + bound, else wait
```

Each request carries its own maximum release, in a queue beside its engine's channel. The prototype derived it from
the order's open quantity, which is 0 for a Replace below the executed quantity, although that releases the whole
original. That was the wrong refusal; the model's `EMPTY_REPLACE_RELEASES_NOTHING` reproduces it. The same bound
serves `max_open_orders`.

## Replaces

`AtLimitTest` quotes at 120,000 requests a second for 200 ms of simulated time, with two engines and a balance that
covers 80% of the quotes. The table gives the longest time to an answer, in ms, for bids only. Each column adds one change.

| Quotes | Replaces | Wait for earlier requests | Request order | Passive bound | Overtaking |
|---|---|---|---|---|---|
| 200 | 0% | 1.8 | 0.5 | 0.5 | 0.5 |
| 200 | 50% | 2.7 | 0.7 | 0.6 | 0.6 |
| 200 | 90% | 19.0 | 2.2 | 1.7 | 0.9 |
| 200 | 100% | 22.7 | 22.7 | 20.0 | 1.0 |
| 5,000 | 100% | 160.1 | 160.1 | 154.8 | 0.9 |

Request order does nothing for pure replaces. It drains a backlog only through later requests that have already
released, and a replace waited in the queue like an order. So each smaller quote funded the next larger one only after
a round trip of its own. The 200-quote rows stop growing only because the client's replace chains break.

- **Passive bound.** A day replace that is no more aggressive than a resting original cannot execute on arrival, so it
  releases at most the difference. I expected this to be the fix, and it gained about 10%. It stays, because such a sell
  also needs no reservation above its price. The simulator found two holes in it, both with a fill that races the replace: the
  filled shares cost the old price, and after a partial cancel they can end the replacement. Such a replace keeps the full bound.
- **Overtaking.** A passive replace that raises neither quantity nor notional is sent at once, as a cancel is. It needs
  no reservation and can cause no trade on arrival. Its id is used up when the queue reaches it. This was chosen.
- **Not built: a queue for each engine or instrument.** It keeps more of the order, but in a backlog nearly every
  queue has a held order, so few replaces would pass.
- **Not built: a hidden partial cancel ahead of the replace.** The client's view would be wrong if the replace were then
  rejected, or the smaller order filled.

The cost is that such a replace can be accepted before an earlier held order on the same engine. The checker had to
learn that a later replace, too, never counts for an earlier order.

A lower sell price reduces the notional but is more aggressive, so it still waits. Two-sided quotes that change only
their price therefore reach 6.2 ms in the same test. The other shapes stay within 1.3 ms with both sides quoted.

A mass cancel has no useful bound, so orders wait for it. It also clears the amounts of later cancels, because in request
order it would have released them itself.

## What remains

Credit crosses engines once a round trip. An account that turns over its whole balance faster than that must queue or be refused
wrongly. With a balance of 50 shares, orders that live for 1 ms and 60,000 requests a second, the simulated cluster drains the
backlog of a 20 ms stall within 5 ms. The `small` profile on an oversubscribed machine had no `unavailable` in nine runs, but
a p99 of 4 to 195 ms. In the later runs the same trace with a large balance already had a median round trip of 0.7 to 1.1 ms.
