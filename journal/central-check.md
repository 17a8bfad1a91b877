# The central check that users would otherwise run

## Problem

Gateway-local checks cost us epochs, fences and a trade stream to every gateway. That is justified only
if the simple design, one service that reserves each order, is measurably worse when it is built well.
[benchmarks/central_check](../benchmarks/central_check/README.md) builds it twice, and lists what favors
and handicaps it.

## Where to put the check

| Option | Outcome |
|---|---|
| A switch in the gateway | Rejected: the production order path would contain it |
| A separate load generator for the service | Rejected: other traffic, and no accept latency |
| Hold the clients' bytes before the gateway | Rejected: needs a second OUCH parser, login table and order table, whose cost would count against the alternative |
| Hold the gateway's datagrams to the engines | Chosen: requests and responses already carry exact amounts, and the order path gains exactly one round trip |

The price is that the gateway's own check refuses an overspend first. The tests therefore make a deposit
that only the gateways see, which leaves the central service as the only limit.

## Measurements

`pinned`, UDP, 300,000 orders/s, seed 1, `--batch-delay-us 200`, and replication, response and report
intervals of 200, 300 and 700 µs. Each row is a single 3 s run on a machine with other work, so only
large differences count. The highest rates were not measured here.

| Check | Accept p50, µs | Accept p99, µs | Round trip p99, µs | Operations in a batch |
|---|---|---|---|---|
| Gateway-local | 41 | 189 | 1,254 | |
| C++ service | 86 | 614 | 1,459 | 4.6 |
| Redis, two calls in flight for each gateway (7659b67) | 813 | 1,869 | 2,534 | 20.5 |
| Redis, a second call only if it is full | 237 | 1,203 | 1,894 | 11.2 |

No run had a violation or a wrong refusal. The service handles 1.9 operations for each order, so a
benchmark of reservations alone would flatter it.

## Wrong guesses and details

- We expected a deeper pipeline to help Redis. Eight gateways already keep it busy, and the second call
  more than tripled the median. The likely cause is the fixed cost of each call; we did not profile it.
- Lua's numbers are doubles, and balances reach 10^18 units. `BITFIELD ... OVERFLOW FAIL INCRBY u63` is an
  exact check-and-reserve, and one call takes a whole batch, so the script does no arithmetic on money. We
  did not measure the customary script with `HGET` and `HINCRBY` for each order, nor `BITFIELD` without a script.
- We assumed that an engine's response states every release. An incoming order's price improvement
  reaches the gateway only through the trade stream, so the decorator keeps the reserve prices of the
  unanswered requests to compute it.
- A decorator that sent its batch at the end of the gateway's poll would put it behind the writes to
  clients, which production orders never wait for. It sends before the first write instead.
