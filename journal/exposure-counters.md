# Exposure counters

## Problem

A gateway learns what happened to an order from two sources with no order between them. The engine
channel carries accepts, cancels and executions; the trade stream carries the same executions again,
earlier or later. After a takeover, the stream also has trades of orders that this gateway never
saw. No interleaving may approve too much, and a refusal of an order that fits is a fault as well.

## Options

The first three were rejected by argument and not built.

| Option | Result |
|---|---|
| Keep a reservation per order, and move it to `filled` on the engine's execution | `filled` no longer corresponds to any stream sequence, so a balance "as of N" is wrong. |
| Keep a reservation per order, and release it on the trade report | A report can precede its order's accept, or follow a fence that no longer lists the order. Both cases need records of closed orders. |
| Put accepts and cancels on the stream | One order of events, but every gateway reads 3 million more events a second, and a release waits for a second commit. |
| Cumulative counters | Chosen. |

`net_reserved` rises with each approval and falls by the amount that an engine response names.
`consumed` rises by reserve price times quantity with each trade report. Their difference is the
reserved amount. Additions commute, and each input that is still on its way would only lower the
exposure, so lag errs on the safe side. A trade report needs no order lookup, and a takeover
transfers one number per engine. The code is `src/risk/exposure.h`.

## Avoiding wrong refusals

A client at its limit that cancels and resubmits in one segment would be refused, because the release
is a round trip away. Such an order is held until the account's earlier requests are answered.
Three simpler rules turned out to be wrong:

- **Hold only behind cancels, replaces, IOC orders and sells.** A day buy releases too, if the engine
  rejects it or self-trade prevention cancels it. Every unanswered request counts.
- **Hold until nothing is pending.** Cancels bypass the hold, so a steady flow of them, or one sent
  to a dead engine, would hold the order until its timeout. `PendingRequests` copies its per-engine
  counts when an order first blocks, and the order waits for those only.
- **Measure `hold_timeout` from arrival.** After a one-second login, every hold would have expired
  already. It starts at the account's activation if that is later.

A replace had a similar trap. Reserving the new notional minus the old looks sufficient, but fails
for a lower price with a higher quantity: take 5 at 100 to 8 at 90. The difference is 220. If 4 execute
first, the engine has 100 + 220 for an order that needs 360, and rejects it. The shortfall is linear
in the racing executions, so the gateway reserves the larger of its two end values, as far as the
balance allows, and the engine releases the rest.

## Cost

The arithmetic is negligible; cache misses are the cost. All figures here come from a machine that
other jobs kept at a load average of 25 to 95 on 32 cores, so only large differences mean anything.

`risk_benchmark`, uniformly random accounts, nanoseconds, one run of each at load 25. The second
layout (fd5464f) puts all that an order touches in four cache lines, and the ledger's part in one.

| Accounts | Risk check, first layout | Packed | Trade report, first layout | Packed |
|---|---|---|---|---|
| 1,667 | 15.8 | 15.0 | 12.5 | 6.9 |
| 5,000 | 22.5 | 16.1 | 15.0 | 7.3 |
| 40,000 | 267 | 29.6 | 243 | 19.6 |

The last row depends on what else uses the shared L3 cache: the packed layout took 111 and 72 ns in
a later run under heavier load, which also had glibc's huge-page setting on.

`gateway_benchmark`, 5,000 accounts, nanoseconds of gateway code per request with its responses. The
24 engine replicas run in the same thread and evict the gateway's data, which exaggerates every miss.
The variants ran at the same time, three times at each load.

| Variant | Load 25 | Load 95 |
|---|---|---|
| First layout, `boost::unordered_flat_map` of orders (cdb60bb) | 1182, 2051, 2591 | 2598, 2920, 4207 |
| Packed layout and `OrderTable`, no prefetch | 1235, 1250, 1517 | 2610, 3085, 3158 |
| with request prefetch only | 805, 943, 1323 | 1825, 2480, 2542 |
| with response prefetch only | 1586, 1603, 1958 | 2126, 2141, 2855 |
| with both (fd5464f) | 696, 986, 1417 | 870, 1309, 2819 |

All changes together halve the median. Request prefetch helped in both sets. Response prefetch alone
lost in one and won in the other, so its gain is unproven. A single later run of the last variant by
itself took 598 ns, and 363 ns with 250 accounts. The aim of 150 ns was not reached.

## One barrier for a queue of held orders

An order that does not fit waits for the answers to the requests before it. That barrier was cleared
after every decision, so each order in the queue waited a new round trip for the cancels that had
passed it meanwhile. Across hosts, at 12 ms, an account at its limit got 80 decisions a second and
then `unavailable`. The barrier now stays while it covers the next order and nothing has been sent.

Reading that code found a wrong refusal. Under overload, a second reduction of an order is sent only
when the first is answered, which is after the barrier was set. Sending it now clears the barrier.
