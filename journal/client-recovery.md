# Client recovery after a move

## Problem

A move to another gateway starts a new session, so sequence numbers cannot tell a client what it
missed. The application must still get each execution once and learn the outcome of each order.

## Decisions

These were settled by reasoning and tests; the alternatives were not built.

| Question | Choice | Alternative, and why not |
|---|---|---|
| When does the application see a restatement? | All at once, at the end marker | Deliver on arrival. Live executions can precede older restated ones, so after an interruption the delivered set would have a hole, which a count per engine cannot describe. |
| Is an order in doubt resent after a move? | No; it is resolved as not live | Resend. Its price may be stale, and a later id committed on another engine makes the gateway drop it as a duplicate. |
| When are cancels resent? | As soon as their order is restated | At the end marker, which waits for every engine: one dead engine would block all cancels. |
| What happens to a mass cancel in doubt? | Each matching order records a pending cancel | Resend it. If one engine committed its id, the gateway drops it and the other engines keep their orders. With a new id it would also cancel later orders. |
| Can an unfinished recovery be resumed? | No; it starts a new session | The client cannot tell whether its query arrived, and a second query would restate executions twice. |

The first rule for End of Session was to stop always. That strands a client whose own abandoned
login is processed late by a paused gateway. Reconnecting always would let two clients of one account
displace each other forever. Each abandoned login therefore permitted one new session, for 30 s, until
[numbered logins](library-logins.md) replaced that rule.

`tests/unit/client/random_failure_test.cpp` checks exactly-once delivery over 200 seeds.

## Cost of a request

The load generator uses the same state machine, and the gateway the same codec. Ranges cover three
alternating runs on a machine busy with builds, so only large differences count. A request includes
encoding and decoding its report; accounts are drawn uniformly. `client_benchmark` has this workload.

| Version (cumulative) | Decode Enter | Encode Accepted | Request, 250 accounts | Request, 40,000 accounts |
|---|---|---|---|---|
| First | 50-66 ns | 27-31 ns | 103-145 ns | 484-665 ns |
| Text fields by reference; option decoding inlined | 4-8 ns | 4-7 ns | 58-88 ns | 529-657 ns |
| One order pool for each session | 7-8 ns | 5-7 ns | 63-83 ns | 356-412 ns |

A wrong guess: that one generic by-value byte-order function would compile to plain moves for every
field type. The profile put most codec time in the fixed-part copies, and separate by-reference
overloads for the text arrays removed it. With 40,000 accounts the largest cost was inserting 88-byte
orders into per-account hash tables. Those tables now hold 4-byte indexes into a pool that reuses its
most recently freed entry. No version allocated in steady state.
