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

## Second round: the tails, the rejects and the highest rates

Later runs had accept p99s of 25 to 93 ms even at low rates. All figures below are from an otherwise idle
32-vCPU machine, in µs, as accept p50 / p99 of single runs.

We suspected CPU placement, because the service ran on CPU 31, which takes the disk's interrupts. That
was not the cause: the tail stayed on another CPU, and it was smaller at a higher rate.

| C++ service at d4ddabd | 300,000/s | 2M/s |
|---|---|---|
| On CPU 31 | 31,949 / 52,429 | 474 / 52,019 |
| On CPU 0 | 1,178 / 56,525 | 205 / 1,126 |

The client sent one request for each poll. The service answers about 150,000 requests a second
whatever their size, and at 300,000 orders/s nearly every order had a request of its own. The queue
then grew to the window. The good first measurement had used a batch delay of 200 µs, and high rates
batch by themselves. The fix is to limit the requests in flight, so that batches grow with the queue.

| Requests in flight (3c80487) | 300,000/s, three runs | 3M/s, three runs |
|---|---|---|
| 1 (chosen) | 115 / 250, 109 / 416, 118 / 349 | 192 / 454, 272 / 1,638, 266 / 1,549 |
| 2 | 123 / 282, 144 / 1,011, 141 / 435 | 181 / 429, 240 / 2,099, 221 / 1,011 |
| 4 | 80 / 282, 126 / 685, 170 / 883 | 170 / 486, 218 / 858, 278 / 2,099 |

The second and third runs were on a busy host. One request has the lowest p99 at the low rate in each
run. At 3M a deeper pipeline has a median about a tenth lower, and no consistent p99.

The same commit (d16ef70) removed four other handicaps. We did not time them separately.

- Held datagrams were forwarded one by one, with a system call each. They are now merged.
- Verdicts waited for the gateway's writes to all of its clients. They are now read before each write.
- The service counted fills, which the check does not need.
- Confirmations waited behind held orders.

### Rejects

The checker flagged the service's rejects because they named no stream sequence. Adding one would only
have turned them into wrong refusals: the gateway had approved those orders, so they fitted. A price
improvement can reach the gateway through the trade stream before the paced response that releases it
at the service. The decorator now repeats a refused reservation after the outstanding responses, as
the gateway's own hold does, and the checker is unchanged.

The first version deadlocked in its test. It held every datagram until the responses arrived, including
the confirmation that asks an engine to resend them.

### Results

[The figures of 0.1.0](performance-0.1.0.md#against-a-central-check) have the table of d4d585d.

- A well-built central service is much closer than the first round suggested: its p99 at 3M orders/s fell
  from 11,469 to 368 µs, against 246 in the gateway. It adds 50 to 100 µs to the median on loopback.
  The case for local checks rests on what this comparison omits: a network, and replicating the service.
- Lua more than halves Redis's rate: 0.30M orders/s with the script and 0.69M with the same `BITFIELD` as
  a command. The comparison now includes both. At 300,000 the script is at its limit.
- Not tried: several service threads, and netting one account's operations within a batch.
