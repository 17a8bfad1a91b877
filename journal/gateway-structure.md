# The gateway's structure

## Problem

`Account` had 28 public fields, and ten classes changed it through a shared `GatewayContext`. A takeover passed through a
dozen callbacks, and the rule for one promise was spread over three files. Prefetching worked only within one read or
datagram, but on rings each holds a single message.

## Choice

- `Account` owns the state, and is the only class that approves. `OrderTracker` keeps its orders and makes no decision.
  One class for both would have had about 900 lines.
- Recovery keeps its own state (acquire tags, kill probes, queries) in its own tables, off the order path's cache lines.
- Sessions and accounts exchange `ClientRequest` and `ClientReport`, with one virtual call each way. Reusing the OUCH structs
  would have saved a conversion, but would have tied the risk logic to one protocol.
- Requests and responses are collected until the poll, across reads and datagrams, and their accounts and orders are
  prefetched in two passes. Every other call from a session flushes the requests first, which keeps their order.
- Responses carry a 16-bit epoch tag. The queue of unanswered requests has the whole epoch, so an answer reaches the
  right session's account whatever the tag.

Replaying one gateway's input of the standard workload takes about 3,100 instructions a request at two requests a poll,
with its responses, its channels and the stream. At eight a poll and 5,000 accounts the best of eight timings was 392 ns, on a
busy machine. Constructing messages, orders and batch entries in place removed 3% of the instructions and gave 397 ns, so it was dropped.

## Order ids and the day roll

- Ids restart at the market open. Held requests are rejected then, and new ones wait until the last report of yesterday's
  orders has arrived. Otherwise a reused id would meet its old order in the table.
- A gateway can lag behind the open while its fence restates today's orders. Marking every known order as yesterday's when
  the stream caught up lost cancels in the simulator. The account now takes its day from the first of the stream and a fence reply.
- A client resends unanswered requests after a resume, so a session cannot resume from before the open.
- Any cap on ids lets one request use the last one. Instead, ids above 4,000,000,000 must be consecutive.

## Mass cancels

An account that sends mass cancels keeps a mask of sides for each instrument. A mass cancel goes only to engines with a set
bit, and clears it. Exact counts would cost every account a cache miss for each order, and a scan costs a large book milliseconds.

## Large books

Restating 200,000 orders into one hash table took 26 to 36 ms in its longest step, the last doubling. Orders beyond 2,048 now go
to 251 smaller tables. With the id modulo 251, consecutive ids doubled all of them in a row, and 32 insertions still took up to
3.7 ms. Runs of 256 ids a table gave 0.5 to 1.0 ms, with page faults, on a busy machine.

Each fence makes an engine restate the whole book, so a login's fence waits for the answer to the account's previous one.

## Leaving a gateway that lacks a group

Closing sessions whenever a group is silent would be harmful: during the group's outage no login completes anywhere, so
clients would also lose the other engines. A gateway that lacks a group therefore asks the other gateways in turn. It closes its
sessions only after they have had every group for 1.5 s, which is longer than any gateway takes to notice an outage.

## Splitting `Account`

By 0.3.1 `Account` had 101 methods and 27 members, and net limits, order types and auctions would all have edited it. An order touched
its first cache line, two of the tracker's and one of the ledger's, and that had to stay.

| Option | Verdict |
|---|---|
| Three members that refer to each other | The references fill another line, and each member's hot fields start one |
| Views over the same fields, built for each request | Stores on every request, and the state still has no owner |
| **Leaves without references on the order path, and schedulers off it** | Chosen |

`RiskCheck` and `OrderIdSeries` take the tracker as an argument. `OwnershipState` is 16 bytes and keeps what only a takeover reads behind a
pointer, so that it and the exposure complete the first line, and the ledger starts the second. `RequestScheduler` and `ReductionScheduler`
do hold references, but no order touches them unless a request is held.

`Account` keeps the decision of the request whose turn it is, and 69 methods, many of which forward one call. The gateway's replay takes
2,126 instructions a request, against 2,131 in 0.3.1; that figure includes the new logins and message layouts. The nine mutants of this
code are still caught.

## One owner for the trading day

Accounts, queries and sessions each read the day from the reference data, three places tested the phase, and a session's progress
through the day roll was in public flags that three layers used. An account's day number was in `OwnershipState`, and the flag derived
from it in `OrderTracker`.

| Option | Verdict |
|---|---|
| One object with the day of every engine, account and session | Not built: an order would look up flags that are now in cache lines that it already touches |
| A class for each of the four scopes | Not built: `EngineLink`'s fields were already private, and an account's are split between hot and cold lines |
| **`MarketDay` for the stream and `SessionDay` for a client, with the account's day in `OrderTracker`** | Chosen |

`get_phase_rules` is an exhaustive switch, so a new phase does not compile without its rules. The replies of engines and the sequencer
are dispatched over the lists of `wire/message_routes.h`, for the same reason. The code grew by about 55 lines, for the two classes'
accessors and contracts.

Callgrind counts 2,188.3 instructions a request before and 2,188.4 after, in `replay_gateway`. The count includes the destruction of
one replay and the construction of the next, so it is not comparable with the one above. Seeds 1 to 3,000, with 5,722 day rolls, give the
same traffic digest and the same counters before and after.
